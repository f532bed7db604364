//! Faults, each of which ends by itself.

use std::ops::Range;

use tidegate::{NodeId, Span, prelude::*};
use tidegate_proto::Peer;
use tidegate_sim::Conditions;

use super::{
    cast::Scope,
    draw::{Fault, HOMES, KEYS, OPERATOR, Route, ZONES, pick},
    record::{NEVER, Sender},
    steps::Trial,
    terminal::node,
};

impl Trial {
    /// A fault of a link strikes this route's key, if it has one. False if this fault cannot begin now.
    pub(super) fn strike(&mut self, fault: Fault, route: Route) -> bool {
        let (rng, draw) = (&mut self.rng, &self.terminal.draw);
        let key = if let Route::Key(key) = route { key } else { rng.usize(..KEYS.len()) };
        let lasts = millis(match rng.u8(..4) {
            0 | 1 if fault == Fault::Island => rng.u64(4_000..8_000),
            _ if fault == Fault::Island => rng.u64(8_000..18_000),
            0 if draw.has_long_faults => rng.u64(10_000..15_000),
            0 | 1 => rng.u64(50..400),
            _ => rng.u64(400..3000),
        });
        let subjects_zone = ZONES[usize::from(ZONES[1].contains(&HOMES[draw.subject as usize]))].clone();
        let zone = if fault == Fault::Island { subjects_zone } else { pick(rng, &ZONES) };
        let (one, now) = (rng.u32(zone.clone()), self.terminal.now());
        let (end, name) = (now + Span::from(lasts), KEYS[key]);
        let text = match fault {
            Fault::GatewayCrash => self.crash_gateway(),
            Fault::SenderCrash if self.terminal.record.ended_at(Sender::Key(key)) != NEVER => return false,
            Fault::SenderCrash => {
                self.terminal.restart_key(key, false);
                format!("{name}'s client crashes, and starts again")
            }
            Fault::CutOff => self.cut_key(key, 0..6, None, end),
            Fault::CutFromZone => self.cut_key(key, zone, None, end),
            Fault::OneNodeOnly => self.cut_key(key, zone, Some(one), end),
            Fault::ZonesParted => {
                let zone_of = |peer| if let Peer::Node(NodeId(it)) = peer { Some(it / 3) } else { None };
                self.cut(end, move |from, to| zone_of(from).zip(zone_of(to)).is_some_and(|it| it.0 != it.1));
                "nodes 0-2 and 3-5 cannot reach each other".into()
            }
            Fault::Loss => {
                let loss =
                    self.terminal.world.impair_each(|_, _| Conditions { loss: 0.15, ..Conditions::PERFECT });
                self.terminal.world.at(end, move |world| world.heal(loss));
                "15% of all packets are lost".into()
            }
            _ if now < self.nodes_fail_until => return false,
            // The operator is needed on the mainland.
            Fault::Island if key == OPERATOR => return false,
            Fault::Island => self.cut_island(key, one, zone, end),
            Fault::NoQuorum => self.pause(zone.filter(|&it| it != one).collect(), end),
            Fault::NodeDown => self.cut_power(one..one + 1, end),
            Fault::ZoneDown => self.cut_power(zone, end),
            Fault::Blackout => self.cut_power(0..6, end),
        };
        let is_brief = [Fault::GatewayCrash, Fault::SenderCrash].contains(&fault);
        self.terminal.remark(if is_brief { text } else { format!("for {lasts:?}, {text}") });
        self.terminal.record.unrest.push(now..if is_brief { now } else { end });
        true
    }

    fn cut(&mut self, end: Span, is_cut: impl Fn(Peer, Peer) -> bool + 'static) {
        let world = &mut self.terminal.world;
        let cut = world.impair_each(
            move |from, to| if is_cut(from, to) { Conditions::CUT } else { Conditions::PERFECT },
        );
        world.at(end, move |world| world.heal(cut));
    }

    fn cut_key(&mut self, key: usize, nodes: Range<u32>, spared: Option<u32>, end: Span) -> String {
        let nodes = Vec::from_iter(nodes.filter(|&it| Some(it) != spared));
        let (client, is_one_way) = (Peer::Client(self.terminal.keys[key]), self.rng.bool());
        let text =
            format!("{} cannot {} nodes {nodes:?}", KEYS[key], if is_one_way { "send to" } else { "reach" });
        let is_lost = move |from, to| from == client && nodes.iter().any(|&it| node(it) == to);
        self.cut(end, move |from, to| is_lost(from, to) || !is_one_way && is_lost(to, from));
        text
    }

    fn cut_island(&mut self, key: usize, one: u32, zone: Range<u32>, end: Span) -> String {
        let (terminal, takes_zone) = (&self.terminal, self.rng.bool());
        let is_in_zone = |cart: u32| HOMES.get(cart as usize).is_some_and(|it| zone.contains(it));
        let is_taken = |cart| cart == terminal.draw.subject || takes_zone && is_in_zone(cart);
        let gateways =
            Vec::from_iter(terminal.gateways.iter().filter(|it| !it.is_replaced && is_taken(it.cart)));
        let carts = Vec::from_iter(gateways.iter().map(|it| it.cart));
        let clients = gateways.iter().map(|it| it.client).chain([terminal.keys[key]]);
        let island = Vec::from_iter(clients.map(Peer::Client).chain([node(one)]));
        self.cut(end, move |from, to| island.contains(&from) != island.contains(&to));
        self.nodes_fail_until = end + Span::millis(500);
        format!("node {one}, {} and the gateways of carts {carts:?} are cut off together", KEYS[key])
    }

    fn pause(&mut self, nodes: Vec<u32>, end: Span) -> String {
        for peer in nodes.iter().copied().map(node) {
            self.terminal.world.pause(peer);
            self.terminal.world.at(end, move |world| world.resume(peer));
        }
        self.nodes_fail_until = end + Span::millis(500);
        format!("nodes {nodes:?} are paused")
    }

    fn cut_power(&mut self, nodes: Range<u32>, end: Span) -> String {
        for it in nodes.clone().map(NodeId) {
            self.terminal.world.cut_power(it);
            self.terminal.world.at(end, move |world| world.restart(it));
        }
        self.nodes_fail_until = end + Span::millis(500);
        format!("nodes {:?} have no power", Vec::from_iter(nodes))
    }

    fn crash_gateway(&mut self) -> String {
        let cart = self.some_cart();
        self.replace_gateway(cart, true);
        format!("the gateway of cart {cart} crashes, and starts again")
    }

    /// If the machine has a trip and the old gateway was attached, that stops it.
    pub(super) fn replace_gateway(&mut self, cart: u32, is_crash: bool) {
        let (now, terminal) = (self.terminal.now(), &mut self.terminal);
        let motor = format!("motor/{cart}");
        let Some(old) = terminal.gateways.iter_mut().find(|it| it.name == motor && !it.is_replaced) else {
            return;
        };
        old.is_replaced = true;
        let (old, was_attached) = (old.client, !terminal.world.journal(old.client).attached.is_empty());
        terminal.record.crashes.push((cart, now));
        terminal.start_gateway(cart, &motor);
        if is_crash {
            terminal.world.kill(Peer::Client(old));
        }
        if was_attached && terminal.draw.has_trip {
            let stop = terminal.note_default_stop(Scope::Cart(cart), "its gateway is replaced");
            terminal.record.calls[stop].surely_given = NEVER;
            terminal.gateways.last_mut().unwrap().stop = Some(stop);
        }
    }
}
