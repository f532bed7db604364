//! The Keelhaven container terminal: a scenario's actors, cluster, rules and load.
//!
//! It uses Tidegate's public API alone, and is handed its true clock and its record sink, so real and
//! simulated drills run the same code. A drill goes like this:
//!
//! 1. Start the nodes from [`Terminal::layout`], [`Terminal::app`] and [`Terminal::rules`].
//! 2. Poll each zone's [`ClientLoad`] until all are [`Phase::Ready`], and each [`Gateway`] until it is
//!    attached.
//! 3. [`begin`](ClientLoad::begin) them with one epoch, a little ahead.
//! 4. After [`Plan::drained`], with every fault undone, [`collect`](ClientLoad::collect) until
//!    [`Phase::Done`].
//! 5. Give the records to [`tidegate_check::check`].

mod actors;
mod bracket;
mod client;
mod cluster;
pub mod equipment;
mod filler;
mod gateway;
mod messages;
mod reserve;
mod roll_call;
mod sending;
mod site;

use std::{net::SocketAddr, sync::Arc};

pub use client::{ClientLoad, Phase};
pub use gateway::Gateway;
use site::Site;
use tidegate::{App, Deployment, Layout, proto::Cluster};
use tidegate_check::{Nanos, Plan, Sink};
use tidegate_scenario::Scenario;

/// Reads the time by which the drill is judged. Injected clock faults must not touch it.
pub type TrueClock = Arc<dyn Fn() -> Nanos + Send + Sync>;

/// The scenario asks for a terminal that cannot be built.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Traffic(#[from] tidegate_check::PlanError),
    #[error(transparent)]
    Cluster(#[from] tidegate::layout::PlanError),
    #[error(transparent)]
    Name(#[from] tidegate::Unknown),
}

/// A scenario's cluster, for a program that only watches it. `address` gives each node's first port.
pub fn layout(scenario: &Scenario, address: impl Fn(u32) -> SocketAddr) -> Result<Layout, Error> {
    Ok(cluster::layout(&Plan::new(scenario)?, address, &[])?)
}

/// One process's view of the terminal. Cheap to clone.
#[derive(Clone)]
pub struct Terminal {
    site: Arc<Site>,
    layout: Layout,
}

impl Terminal {
    /// `address` gives each node's first port.
    pub fn new(
        scenario: &Scenario,
        address: impl Fn(u32) -> SocketAddr,
        clock: TrueClock,
        sink: Arc<dyn Sink>,
    ) -> Result<Self, Error> {
        let plan = Plan::new(scenario)?;
        let layout = cluster::layout(&plan, address, &[])?;
        Ok(Self { site: Arc::new(Site::new(plan, layout.directory(), clock, sink)?), layout })
    }

    pub fn plan(&self) -> &Plan {
        &self.site.plan
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn app(&self) -> App {
        actors::app(&self.site)
    }

    /// The text of the synchronizer file.
    pub fn rules(&self) -> String {
        cluster::rules(&self.site.plan.scenario)
    }

    /// What a cluster is to be changed to next, unless it has had all these `apply` faults. Each is given by its nodes.
    pub fn next_change(&self, cluster: &Cluster, purchases: &[Vec<u32>]) -> Option<Deployment> {
        let bought = cluster.actors().filter(|(_, spec)| spec.name.starts_with("reserve/")).count();
        let count =
            (1..=purchases.len()).find(|&count| purchases[..count].iter().flatten().count() > bought)?;
        let address = |node| self.layout.addresses()[node as usize];
        let layout =
            cluster::layout(self.plan(), address, &purchases[..count]).expect("reserves fit any terminal");
        let rules = self.rules() + &reserve::rule(count);
        Some(Deployment::new(layout, &self.app(), &rules).expect("the app has reserves"))
    }

    /// A client that sends no traffic, and only collects the last answers of these zones' actors. In a
    /// drill across hosts each host needs them, to tell which of its own turns counted.
    pub fn auditor(&self, zones: &[u32]) -> ClientLoad {
        ClientLoad::auditor(self.site.clone(), zones)
    }

    /// One run of the gateway of this carrier or crane. The scenario must have gateways.
    pub fn gateway(&self, machine: u32) -> Gateway {
        Gateway::new(self.site.clone(), machine)
    }

    /// The load of a zone's client, for one run of that client.
    pub fn client(&self, zone: u32) -> ClientLoad {
        ClientLoad::new(self.site.clone(), zone)
    }
}
