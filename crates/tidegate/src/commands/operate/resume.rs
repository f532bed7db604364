//! `resume`: lets commands reach the endpoints that a restore or `apply` has barred.

use std::collections::BTreeSet;

use miette::IntoDiagnostic;
use tidegate_proto::{EndpointId, Order, Seating};

use super::operator::OperatorOptions;
use crate::commands::say;

#[derive(Debug, clap::Args)]
pub struct Resume {
    /// Such as gate/3. With none, it lists those that wait
    #[arg(value_name = "ENDPOINT")]
    endpoints: Vec<String>,
    /// Every endpoint that waits
    #[arg(long, conflicts_with = "endpoints")]
    all: bool,
    #[command(flatten)]
    options: OperatorOptions,
}

impl Resume {
    pub(super) fn run(self) -> miette::Result<()> {
        let mut operator = self.options.connect()?;
        let (layout, mut shards) = (operator.layout.clone(), operator.all_shards());
        let spec = |endpoint: EndpointId| &layout.cluster().endpoints[endpoint.0 as usize];
        let named = self.endpoints.iter().map(|name| layout.directory().endpoint(name).map(|it| it.0));
        let named: BTreeSet<_> = named.collect::<Result<_, _>>().into_diagnostic()?;
        shards.retain(|shard| named.is_empty() || named.iter().any(|&it| spec(it).shards.contains(shard)));
        operator.survey(&shards)?;
        operator.require_leaders(&shards)?;
        let waiting =
            shards.iter().filter_map(|&shard| operator.seating(shard)).flat_map(|it| &it.awaiting_resume);
        let chosen = if named.is_empty() { waiting.copied().collect() } else { named };
        if chosen.is_empty() {
            say!("No endpoint waits. A machine with a trip needs its own resume message.");
        } else if self.endpoints.is_empty() && !self.all {
            chosen.iter().for_each(|&it| say!("{} waits for a resume", spec(it).name));
        } else {
            let orders = |shard| {
                chosen
                    .iter()
                    .filter(|&&it| spec(it).shards.contains(&shard))
                    .map(|&it| Order::Resume(it))
                    .collect()
            };
            let done = |_, seating: &Seating| {
                !seating.awaiting_resume.iter().any(|it| chosen.contains(it)) && seating.in_step.len() >= 2
            };
            shards.retain(|shard| chosen.iter().any(|&it| spec(it).shards.contains(shard)));
            operator.insist(&shards, orders, done)?;
            chosen.iter().for_each(|&it| say!("{} takes commands again", spec(it).name));
        }
        Ok(())
    }
}
