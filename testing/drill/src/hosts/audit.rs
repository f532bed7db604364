//! A host asks the actors that it may have run which of their turns counted.

use std::sync::Arc;

use anyhow::Result;
use keelhaven::Terminal;
use tidegate_check::FileSink;
use tidegate_node::ClientHandle;
use tidegate_scenario::Party;

use crate::real::{
    host_now,
    orders::Stage,
    party::client::{Load, run_load},
};

/// The answers go to the host's records until the client is dropped.
pub(super) fn start(stage: &Stage, parties: &[Party], true_offset: i64) -> Result<ClientHandle<Load>> {
    let zone = |&party: &Party| stage.scenario.zone_around(party);
    let (clock, sink) =
        (Arc::new(move || host_now() + true_offset), Arc::new(FileSink::create(&stage.records)?));
    let terminal = Terminal::new(&stage.scenario, |node| stage.addresses[node as usize], clock, sink)?;
    let load = terminal.auditor(&parties.iter().map(zone).collect::<Vec<_>>());
    run_load(stage, &terminal, "auditor", load, None)
}
