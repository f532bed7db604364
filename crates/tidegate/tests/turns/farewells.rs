//! What an owner has of an actor that retires.

use tidegate::prelude::*;

use crate::site::*;

/// How many alarms follow a heartbeat of `machine/1`, if it then retires in this message's turn, and a leader dies.
fn alarms<M: Message>(key: &str, last: &M, death: Option<(usize, u64)>) -> usize
where
    Machine: Handle<M> + Handle<Tick>,
{
    let rule = format!(
        "demand = [{{ after = 'tick', expect = 'tick', within = '3s', shared = true, kept_by = 'machine/0', {key} \
         otherwise = {{ send = 'stop', to = 'gate', priority = 'safety', deadline = '9s' }} }}]"
    );
    let mut site = Site::apart(&synchronizer("dog", "machine", &rule));
    assert!(site.passes(1, &Tick::default()) && site.passes(1, last));
    if let Some((of, after)) = death {
        site.sim.run_for(millis(after));
        let leader = site.sim.world().leaders(site.at[of].id().shard)[0];
        site.sim.world().kill(node(leader.0));
    }
    site.sim.run_for(secs(4));
    site.sim.commands("gate").len()
}

#[test]
fn retiring_ends_an_actors_own_shared_demand_whichever_leader_dies() {
    let deaths = [0, 4, 8, 12].into_iter().flat_map(|after| [Some((0, after)), Some((1, after))]);
    for death in deaths.chain([None]) {
        assert_eq!(alarms("key = '@target',", &Chat { steps: vec![Step::Retire] }, death), 0, "{death:?}");
        assert_eq!(alarms("key = '@target',", &Tick { steps: vec![Step::Retire] }, death), 0, "{death:?}");
    }
}

#[test]
fn it_ends_none_that_another_actor_could_meet() {
    assert_eq!(alarms("", &Chat { steps: vec![Step::Retire] }, None), 1);
    assert_eq!(alarms("key = '@target',", &Chat::default(), None), 1);
}
