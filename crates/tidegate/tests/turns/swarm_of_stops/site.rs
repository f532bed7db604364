//! Three carts in two zones, a button and a gateway for each endpoint, with a record of all that these send and hear.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use tidegate::{
    ClusterFile, Deployment, Directory, Session, Span,
    prelude::*,
    proto::{self, Client, ClientId, EndpointId, Grant, Instant, Peer, Ticket},
    testing::Simulation,
};

use super::cast::*;
use crate::site::synchronizer;

/// A message of the button.
#[derive(Clone, Debug)]
pub(super) struct Post {
    pub(super) cart: u32,
    pub(super) sort: Sort,
    pub(super) sent: Span,
    /// When the button heard that its turn counts.
    pub(super) delivered: Option<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Told {
    Order(Order),
    /// With the place of its stop among the posts.
    Trip(usize),
    GoSafe,
}

#[derive(Default)]
pub(super) struct Record {
    pub(super) posts: Vec<Post>,
    pub(super) runs: Vec<Run>,
    /// What each endpoint's gateways were handed, in order.
    pub(super) handed: [Vec<(Span, Told)>; ENDPOINTS.len()],
    tickets: BTreeMap<Ticket, usize>,
    /// A busy gateway's program takes nothing.
    is_busy: [bool; ENDPOINTS.len()],
}

pub(super) struct Site {
    pub(super) sim: Simulation,
    /// None for an endpoint that has no gateway now.
    pub(super) gateways: [Option<ClientId>; ENDPOINTS.len()],
    names: Arc<Directory>,
    button: ClientId,
    record: Rc<RefCell<Record>>,
    runs: Runs,
}

impl Site {
    /// Carts 0 and 1 share a shard on nodes 0 to 2, and cart 2 is on nodes 3 to 5. No gateway is attached yet.
    pub(super) fn new(seed: u64, trips: &str) -> Self {
        let node =
            |n: u32| format!("{{ name = 'n{n}', address = '10.0.0.{}:7000', zone = 'z{}' }},", n + 1, n / 3);
        let file = format!(
            "node = [{}]
             actors = [{{ type = 'cart', count = 2, equipment = true, node = 'n0' }},
                       {{ type = 'cart', count = 1, equipment = true, node = 'n3' }}]
             endpoint = [{{ name = 'motor', each = 'cart' }}, {{ name = 'gate', from = ['cart'] }}]",
            String::from_iter((0..6).map(node))
        );
        let lane = format!(
            "interlock = [{{ message = ['lift', 'berth'], after = 'close', until = 'go' }}]\n{trips}"
        );
        let rules = format!("stops = ['park', 'berth', 'halt']\n{}", synchronizer("lane", "cart", &lane));
        let (layout, runs) = (ClusterFile::parse("cluster.toml", &file).unwrap().layout, Runs::default());
        let deployment = Deployment::new(layout, &app(&runs), &rules).unwrap();
        let (mut sim, names) = (Simulation::of(&deployment, seed), deployment.layout().directory().clone());
        for endpoint in ENDPOINTS.map(|name| sim.directory().endpoint(name).unwrap()) {
            sim.session(|it| it.detach(endpoint));
        }
        let (clock, record) = (sim.world().true_clock(), Rc::<RefCell<Record>>::default());
        runs.lock().0 = clock.clone();
        let heard = record.clone();
        let button = sim.world().add_driven_client(Grant::everything(), move |client: &mut Client, _| {
            let record = &mut *heard.borrow_mut();
            while let Some(event) = client.poll_event() {
                if let proto::ClientEvent::Report(report) = event
                    && matches!(report.outcome, proto::Outcome::Delivered(_))
                {
                    record.posts[record.tickets[&report.ticket]].delivered.get_or_insert(clock.now());
                }
            }
            Instant::NEVER
        });
        sim.run_for(millis(100));
        Self { sim, gateways: Default::default(), names, button, record, runs }
    }

    pub(super) fn start_gateway(&mut self, at: usize) {
        let world = self.sim.world();
        let id = world.cluster().endpoints.iter().position(|it| it.name == ENDPOINTS[at]).unwrap();
        let (endpoint, clock, record) = (EndpointId(id as u32), world.true_clock(), self.record.clone());
        let gateway = world.add_driven_client(Grant::everything(), move |client: &mut Client, now| {
            let record = &mut *record.borrow_mut();
            while client.poll_event().is_some() {}
            while !record.is_busy[at]
                && let Some(signal) = client.take_signal(now, proto::Address::Endpoint(endpoint))
            {
                let told = match signal {
                    proto::Signal::Command(it) => Told::Order(tidegate::Command::from(it).message().unwrap()),
                    proto::Signal::Trip(trip) => Told::Trip(record.tickets[&trip.ticket]),
                    proto::Signal::GoSafe(_) => Told::GoSafe,
                };
                record.handed[at].push((clock.now(), told));
            }
            Instant::NEVER
        });
        world.with_client(gateway, |client, now| client.attach(now, endpoint));
        self.gateways[at] = Some(gateway);
    }

    /// It crashes, unless it `leaves`.
    pub(super) fn end_gateway(&mut self, at: usize, leaves: bool) {
        let (gateway, world) = (self.gateways[at].take().unwrap(), self.sim.world());
        if leaves {
            let id = world.cluster().endpoints.iter().position(|it| it.name == ENDPOINTS[at]).unwrap();
            world.with_client(gateway, |client, now| client.detach(now, EndpointId(id as u32)));
        } else {
            world.kill(Peer::Client(gateway));
        }
    }

    pub(super) fn set_busy(&mut self, at: usize, is_busy: bool) {
        self.record.borrow_mut().is_busy[at] = is_busy;
        self.gateways[at].into_iter().for_each(|it| self.sim.world().with_client(it, |_, _| ()));
    }

    /// Each message has a sender of its own, so none waits for another. `partner` is the other cart of a group.
    pub(super) fn send(&mut self, cart: u32, sort: Sort, plan: Plan, partner: Option<(u32, Plan)>) {
        let (note, sent) = (self.record.borrow().posts.len(), self.sim.world().now());
        let find = |number| self.sim.find::<Cart>(&format!("cart/{number}"));
        let own = (find(cart), Plan { note: Some(note), ..plan });
        let (partner, names) = (partner.map(|(other, plan)| (find(other), plan)), &self.names);
        let ticket = self.sim.world().with_client(self.button, |client, now| {
            sort.send(Session::new(client, names, now).sender(5 + note as u32), own, partner)
        });
        let record = &mut *self.record.borrow_mut();
        record.posts.push(Post { cart, sort, sent, delivered: None });
        record.tickets.insert(ticket, note);
    }

    pub(super) fn record(&self) -> std::cell::Ref<'_, Record> {
        self.record.borrow_mut().runs = self.runs.lock().1.clone();
        self.record.borrow()
    }
}
