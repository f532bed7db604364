//! Sets that actors may join and leave.

use tidegate_proto::{ActorId, CANDIDATES_MAX, DynamicSet, SETS_MAX, SetId, name_hash};

use super::{Builder, Checked, wrong};
use crate::layout::Members;

/// Each is run on every entry before the next, since a set can have several entries.
pub(super) const STEPS: [fn(&mut Builder, &Members) -> Checked; 3] = [take_out, extend, finish];

fn id(set: &Members) -> SetId {
    SetId(name_hash(&set.name))
}

/// From here on, nothing can mistake it for a fixed set.
fn take_out(builder: &mut Builder, set: &Members) -> Checked {
    if !set.may_join.is_empty()
        && let Some(mut founders) = builder.cluster.sets.remove(&set.name)
    {
        sort(&mut founders);
        let spec =
            DynamicSet { name: set.name.clone(), candidates: founders.clone(), founders, owners: Vec::new() };
        builder.cluster.dynamic_sets.insert(id(set), spec);
    }
    Ok(())
}

fn extend(builder: &mut Builder, set: &Members) -> Checked {
    let select = |key, names: &[String]| -> Checked<Vec<ActorId>> {
        Ok(names.iter().map(|name| builder.select(key, name)).collect::<Checked<Vec<_>>>()?.concat())
    };
    let (candidates, owners) = (select("may_join", &set.may_join)?, select("kept_by", &set.kept_by)?);
    match builder.cluster.dynamic_sets.get_mut(&id(set)) {
        Some(spec) => {
            spec.candidates.extend(candidates);
            spec.owners.extend(owners.iter().map(|actor| actor.shard));
        }
        None if set.kept_by.is_empty() => {}
        None => return Err(wrong("kept_by", "a fixed set needs no keeping", "remove it, or add `may_join`")),
    }
    Ok(())
}

fn finish(builder: &mut Builder, set: &Members) -> Checked {
    let count = builder.cluster.dynamic_sets.len();
    let Some(spec) = builder.cluster.dynamic_sets.get_mut(&id(set)) else { return Ok(()) };
    if spec.owners.is_empty() {
        spec.owners.extend(spec.founders.iter().map(|actor| actor.shard));
    }
    sort(&mut spec.owners);
    sort(&mut spec.candidates);
    if spec.owners.is_empty() {
        let problem = format!("{:?} starts empty, so no shard keeps its members", set.name);
        Err(wrong("may_join", problem, "name some actors near its senders in `kept_by`"))
    } else if spec.candidates.len() > CANDIDATES_MAX {
        Err(wrong("may_join", format!("at most {CANDIDATES_MAX} actors may join a set"), "name fewer"))
    } else if count > SETS_MAX {
        let problem = format!("at most {SETS_MAX} sets may have `may_join`, and this file has {count}");
        Err(wrong("may_join", problem, "leave it out of the sets whose members never change"))
    } else {
        Ok(())
    }
}

fn sort(list: &mut Vec<impl Ord>) {
    list.sort_unstable();
    list.dedup();
}
