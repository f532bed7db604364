//! `release`.

use std::{collections::BTreeSet, time::Instant};

use miette::bail;
use tidegate_proto::{Held, Role};

use super::operator::OperatorOptions;
use crate::commands::say;

#[derive(Debug, clap::Args)]
pub struct Release {
    /// `restart`, `machines`, `places`, `shards`, `stops`, or a shared rule such as lane/interlock, as `status` names it
    #[arg(value_name = "HOLD")]
    name: String,
    /// Only in this zone
    #[arg(long)]
    zone: Option<String>,
    #[command(flatten)]
    options: OperatorOptions,
}

impl Release {
    pub(super) fn run(self) -> miette::Result<()> {
        // The wait for a connection must not let a later hold pass for an earlier one.
        let given = Instant::now();
        let (mut operator, name) = (self.options.connect()?, &*self.name);
        let mut shards = operator.survey_all(|it| Ok(it.client.shards_of(self.zone.as_deref())?))?;
        let holds = |shard| operator.seating(shard).into_iter().flat_map(|it| &it.holds).map(|it| &*it.name);
        let all = BTreeSet::from_iter(shards.iter().flat_map(|&shard| holds(shard)));
        if !all.contains(name) {
            operator.require_leaders(&shards)?;
            // A procedure can then give this order whether or not a shard has restarted.
            if name == Held::RESTART {
                say!("no shard waits after a restart");
                return Ok(());
            }
            let mut help = match all.is_empty() {
                true => "nothing waits for an order".into(),
                false => format!("these wait for an order: {}", Vec::from_iter(all).join(", ")),
            };
            if name == Held::MACHINES {
                help += ". A machine that has had a stop needs a resume instead, and `tidegate stops` lists those";
                bail!(help = help, "no machine waits for this order, so it has freed none");
            }
            bail!(help = help, "nothing called {name} waits for an order, so nothing was released");
        }
        // A shard that has not answered may have the hold too, unless it is known to keep none of the rule.
        let named = shards.iter().filter_map(|&shard| operator.seating(shard)).flat_map(|it| &it.owners);
        let owners =
            BTreeSet::from_iter(named.filter(|(rule, _)| rule == name).flat_map(|(_, it)| it.clone()));
        let is_unled = |shard| operator.seating(shard).is_none_or(|it| it.role != Role::Leader);
        shards.retain(|&shard| {
            holds(shard).any(|it| it == name)
                || is_unled(shard) && (owners.is_empty() || owners.contains(&shard))
        });
        operator.client.release(&shards, name, given, operator.patience)?;
        match name {
            Held::MACHINES => say!(
                "machines with no trip take commands again, and those that waited to join a set enter stopped"
            ),
            Held::RESTART => {
                say!("the restart's hold has ended, and machines that were stopped stay stopped")
            }
            Held::STOPS => say!("actors join again, and get only the stops that `tidegate stops` lists"),
            Held::PLACES => say!("the places of retired actors and revoked keys are free"),
            Held::SHARDS => say!("the shards go on with the pasts that they have"),
            _ => say!("{name} goes on with the holders that its owner shards know"),
        }
        Ok(())
    }
}
