//! `found`: tells the nodes that their cluster is new.

use std::time::Instant;

use miette::ensure;
use tidegate_node::layout::{Extent, Founding, Lookup, Wanted};

use super::operator::OperatorOptions;
use crate::{commands::say, millis};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Run it once, by hand. Retired nodes that have lost their disks look like a new cluster too, \
                        and would then run their shards a second time."
)]
pub struct Found {
    #[command(flatten)]
    options: OperatorOptions,
}

impl Found {
    pub(in crate::commands) fn run(self) -> miette::Result<()> {
        let (layout, key) = self.options.access.load_even_unagreed()?;
        ensure!(
            key.grant().operator,
            help = "use `--key` with a key that was issued with `--operator`",
            "this is not an operator's key"
        );
        let (operator, began) = (self.options.connect_to(&layout, key)?, Instant::now());
        let (client, mut has_ordered) = (&operator.client, false);
        loop {
            let (nodes, asked) = (client.nodes_in_service(), Instant::now());
            let mut lookup = Lookup::new(nodes.clone(), Wanted::Nothing, Extent::Head, None);
            client.run_errand(&mut lookup, |it| it.has_heard_of_agreed() || asked.elapsed() > millis(300));
            if lookup.has_heard_of_agreed() {
                say!("The cluster {}.", if has_ordered { "is founded" } else { "was founded already" });
                return Ok(());
            }
            ensure!(
                began.elapsed() < operator.patience,
                help = "they do once most of them run with the same files; `status` says which do not",
                "{} of {} nodes have the order, but they have not agreed on a layout yet",
                lookup.stances().len(),
                nodes.len()
            );
            client.run_errand(&mut Founding(nodes), |it| it.0.is_empty());
            has_ordered = true;
        }
    }
}
