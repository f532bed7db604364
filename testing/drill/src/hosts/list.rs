//! The hosts of a drill, and which of them runs what.

use std::{
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use tidegate_scenario::{Party, Scenario};

use crate::real::PORTS_PER_NODE;

pub(super) struct Hosts {
    addresses: Vec<IpAddr>,
    nodes: u32,
    port: u16,
}

impl Hosts {
    /// `list` is a file of names, or the names themselves. A name may hold one range: `edge{0..199}`.
    pub(super) fn new(list: &str, port: u16, scenario: &Scenario) -> Result<Self> {
        let text = match Path::new(list).is_file() {
            true => std::fs::read_to_string(list).with_context(|| format!("cannot read {list}"))?,
            false => list.into(),
        };
        let nodes = scenario.cluster.nodes;
        let addresses: Vec<_> =
            names(&text, nodes)?.iter().map(|name| resolve(name)).collect::<Result<_>>()?;
        let distinct: std::collections::BTreeSet<_> = addresses.iter().collect();
        ensure!(distinct.len() == addresses.len(), "--hosts names one address twice; list each host once");
        let ports = 1 + nodes.div_ceil(addresses.len() as u32) * u32::from(PORTS_PER_NODE);
        ensure!(port > 0 && u32::from(port) + ports <= 1 << 16, "--port must leave room for {ports} ports");
        Ok(Self { addresses, nodes, port })
    }

    pub(super) fn count(&self) -> u32 {
        self.addresses.len() as u32
    }

    /// Where each host answers questions about the time.
    pub(super) fn clock_addresses(&self) -> Vec<SocketAddr> {
        self.addresses.iter().map(|&ip| (ip, self.port).into()).collect()
    }

    /// Where the next host of this one's zone answers, if the zone has another.
    pub(super) fn next_in_zone(&self, host: u32, scenario: &Scenario) -> Option<SocketAddr> {
        let nodes = |host| nodes_of(host, self.count(), self.nodes);
        let zone = |host| scenario.zone_of(nodes(host).start);
        let mut others = (1..self.count()).map(|step| (host + step) % self.count());
        others.find(|&other| zone(other) == zone(host)).map(|other| self.clock_addresses()[other as usize])
    }

    pub(super) fn node_addresses(&self) -> Vec<SocketAddr> {
        let on_host = |(host, &ip): (u32, &IpAddr)| {
            let places = 0..nodes_of(host, self.count(), self.nodes).len() as u16;
            places.map(move |place| (ip, self.port + 1 + place * PORTS_PER_NODE).into())
        };
        (0..).zip(&self.addresses).flat_map(on_host).collect()
    }
}

fn nodes_of(host: u32, hosts: u32, nodes: u32) -> Range<u32> {
    host * nodes / hosts..(host + 1) * nodes / hosts
}

/// The node beside which the gateways of `home` run: in its zone and on another host, if there is one.
/// It is half a zone away, so that it is seldom a replica of their shards.
fn beside(home: u32, hosts: u32, scenario: &Scenario) -> u32 {
    let (nodes, zone) = (scenario.cluster.nodes, scenario.nodes_of(scenario.zone_of(home)));
    let host_of = |node: u32| ((node + 1) * hosts - 1) / nodes;
    let count = zone.len() as u32;
    let in_zone = (0..count).map(|step| zone.start + (home - zone.start + count / 2 + step) % count);
    let mut candidates = in_zone.chain((1..nodes).map(|step| (home + step) % nodes));
    candidates.find(|&node| host_of(node) != host_of(home)).unwrap_or(home)
}

/// A run of nodes, the client of each zone whose first node is among them, and some gateways.
pub(super) fn parties_of(host: u32, hosts: u32, scenario: &Scenario) -> Vec<Party> {
    let nodes = nodes_of(host, hosts, scenario.cluster.nodes);
    let is_here = |party: &Party| match *party {
        Party::Node(node) => nodes.contains(&node),
        Party::Client(zone) => nodes.contains(&scenario.nodes_of(zone).start),
        Party::Gateways { home, .. } => nodes.contains(&beside(home, hosts, scenario)),
    };
    scenario.parties().filter(is_here).collect()
}

fn names(text: &str, most: u32) -> Result<Vec<String>> {
    let lines = text.trim_start_matches('\u{feff}').lines().filter_map(|line| line.split('#').next());
    let mut names = Vec::new();
    for word in lines.flat_map(|line| line.split([',', ' ', '\t'])).filter(|word| !word.is_empty()) {
        let Some((before, rest)) = word.split_once('{') else {
            names.push(word.into());
            continue;
        };
        let range = || {
            let ((first, last), after) =
                rest.split_once('}').and_then(|(r, a)| Some((r.split_once("..")?, a)))?;
            Some((first.parse::<u32>().ok()?..=last.parse().ok()?, first.len(), after))
        };
        let (numbers, width, after) =
            range().with_context(|| format!("{word:?} has no range; write one such as edge{{0..19}}"))?;
        names
            .extend(numbers.take(most as usize + 1).map(|number| format!("{before}{number:0width$}{after}")));
    }
    ensure!((1..=most as usize).contains(&names.len()), "--hosts must name from 1 to {most} hosts");
    Ok(names)
}

fn resolve(name: &str) -> Result<IpAddr> {
    let unknown =
        || format!("the host {name:?} has no address; --hosts takes names, addresses or a file of them");
    let found = (name, 0).to_socket_addrs().with_context(unknown)?.map(|address| address.ip());
    // Every host must choose alike, and a host's own name may also have a loopback address.
    found.min_by_key(|&ip| (ip.is_loopback(), ip)).with_context(unknown)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_take_ranges_comments_and_windows_line_ends() {
        let text = "\u{feff}a, b # spare: c\r\nedge{08..10}.yard\r\n";
        assert_eq!(names(text, 9).unwrap(), ["a", "b", "edge08.yard", "edge09.yard", "edge10.yard"]);
    }

    #[test]
    fn gateways_run_once_in_their_zone_and_away_from_their_actors() {
        let file = "name = 'x'\nduration = '1s'\ncluster.nodes = 20\n\
                    terminal = { zones = 2, carriers = 250, cranes = 6, gateways = true }";
        let scenario = Scenario::parse("test", file).unwrap();
        for hosts in [2, 4, 7, 20] {
            let mut machines = Vec::new();
            for host in 0..hosts {
                let nodes = nodes_of(host, hosts, 20);
                for party in parties_of(host, hosts, &scenario) {
                    let here = scenario.machines_of(party);
                    assert!(here.len() <= 10 && here.iter().all(|&it| !nodes.contains(&scenario.home(it))));
                    let is_near = nodes.clone().any(|it| scenario.zone_of(it) == scenario.zone_around(party));
                    assert!(is_near || hosts == 2);
                    machines.extend(here);
                }
            }
            machines.sort_unstable();
            assert_eq!(machines, Vec::from_iter(0..256));
        }
    }

    #[test]
    fn bad_lists_are_refused() {
        for text in ["", "a{1..", "a{x..y}", "a{0..4000000000}"] {
            assert!(names(text, 9).is_err(), "{text}");
        }
    }
}
