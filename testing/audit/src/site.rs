//! The cluster under audit: who lives where, and its files.

use crate::order::Party;
use std::fmt::Write;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use tidegate::Directory;

/// Of each type.
const ACTORS_A_NODE: u32 = 2;
/// One more than a shard needs, so that a node that is away can be replaced. The last zone takes the rest.
pub(crate) const NODES_A_ZONE: u32 = 4;

/// These let even a small site fill a group of this many.
pub(crate) const EXTRA_VAULTS: u32 = 64;

const ROAMERS_APART: usize = 3;

/// The yard in which the winch of this number starts, if it roams.
pub(crate) fn first_yard(number: u32) -> u32 {
    number % 2
}

/// Whether the rules declare a trip for the winch of this number.
pub(crate) fn has_trip(number: u32) -> bool {
    number.is_multiple_of(2)
}

/// Whether the hoist of this number has one gateway after another, even with no fault.
pub(crate) fn changes_hands(number: u32) -> bool {
    number % 4 >= 2
}

#[derive(Clone, Copy)]
pub(crate) struct Site {
    pub nodes: u32,
}

impl Site {
    pub(crate) fn of(directory: &Directory) -> Site {
        Site::with_winches(directory.all::<crate::actors::Winch>().len())
    }

    pub(crate) fn with_winches(winches: usize) -> Site {
        Site { nodes: (winches as u32).div_ceil(ACTORS_A_NODE) }
    }

    pub(crate) fn zones(self) -> u32 {
        (self.nodes / NODES_A_ZONE).max(1)
    }

    pub(crate) fn nodes_in(self, zone: u32) -> Range<u32> {
        zone * NODES_A_ZONE..if zone + 1 == self.zones() { self.nodes } else { (zone + 1) * NODES_A_ZONE }
    }

    /// The numbers that winches, vaults and hoists each have.
    pub(crate) fn numbers(self) -> Range<u32> {
        0..self.nodes * ACTORS_A_NODE
    }

    pub(crate) fn actors(self) -> Vec<Party> {
        let extra = (0..EXTRA_VAULTS).map(|n| Party::Vault(self.numbers().end + n));
        self.numbers().flat_map(|n| [Party::Winch(n), Party::Vault(n)]).chain(extra).collect()
    }

    pub(crate) fn numbers_in(self, zone: u32) -> Range<u32> {
        let nodes = self.nodes_in(zone);
        nodes.start * ACTORS_A_NODE..nodes.end * ACTORS_A_NODE
    }

    pub(crate) fn winches_in(self, zone: u32) -> Vec<Party> {
        self.numbers_in(zone).map(Party::Winch).collect()
    }

    /// The winches that cross between the two yards. With the others, they would make the record too large.
    pub(crate) fn roamers(self) -> Vec<Party> {
        self.numbers().step_by(ROAMERS_APART).map(Party::Winch).collect()
    }

    /// Where an actor's sprays go: to another node's actor of the same type.
    pub(crate) fn partner(self, actor: Party) -> Party {
        let across = |n| (n + self.numbers().end / 2 + 1) % self.numbers().end;
        match actor {
            Party::Winch(n) => Party::Winch(across(n)),
            Party::Vault(n) | Party::Hoist(n) => Party::Vault(across(n)),
        }
    }

    /// Writes `NAME.toml` and the rules, beside `cluster.key` and `data`. Addresses beyond the site's
    /// own are those of nodes that were added to the first zone.
    pub(crate) fn write(
        self,
        directory: &Path,
        name: &str,
        addresses: &[SocketAddr],
        replace_after: u32,
    ) -> anyhow::Result<PathBuf> {
        let mut text = String::from("name = 'audit'\nrules = 'rules.toml'\nkeys = 'cluster.key'\n");
        writeln!(text, "[settings]\nreplace_after = '{replace_after}s'")?;
        for zone in 0..self.zones() {
            for node in self.nodes_in(zone) {
                let address = addresses[node as usize];
                writeln!(text, "[[node]]\nname = 'n{node}'\naddress = '{address}'\nzone = 'z{zone}'")?;
            }
        }
        for zone in 0..self.zones() {
            let place = format!("count = {}\nzone = 'z{zone}'", self.winches_in(zone).len());
            writeln!(text, "[[actors]]\ntype = 'winch'\n{place}\nequipment = true\nsets = ['quay-{zone}']")?;
            writeln!(text, "[[actors]]\ntype = 'vault'\n{place}")?;
        }
        for zone in 0..self.zones() {
            let count = (0..EXTRA_VAULTS).filter(|n| n % self.zones() == zone).count();
            if count > 0 {
                writeln!(text, "[[actors]]\ntype = 'vault'\ncount = {count}\nzone = 'z{zone}'")?;
            }
        }
        text += "[[endpoint]]\nname = 'hoist'\neach = 'winch'\n";
        let roamers = self.numbers().step_by(ROAMERS_APART);
        let name_of = |n| format!("winch/{n}");
        let tripped: Vec<String> = self.numbers().filter(|&n| has_trip(n)).map(name_of).collect();
        writeln!(text, "[[set]]\nname = 'tripped'\nmembers = {tripped:?}")?;
        let all: Vec<String> = roamers.clone().map(name_of).collect();
        for yard in 0..2 {
            let first: Vec<String> =
                roamers.clone().filter(|&n| first_yard(n) == yard).map(name_of).collect();
            writeln!(text, "[[set]]\nname = 'yard-{yard}'\nmembers = {first:?}\nmay_join = {all:?}")?;
            writeln!(text, "kept_by = ['winch/{yard}', 'winch/{}']", self.numbers().end - 1 - yard)?;
        }
        for (node, address) in addresses.iter().enumerate().skip(self.nodes as usize) {
            writeln!(text, "[[node]]\nname = 'n{node}'\naddress = '{address}'\nzone = 'z0'")?;
        }
        let path = directory.join(format!("{name}.toml"));
        write_whole(&directory.join("rules.toml"), include_str!("rules.toml"))?;
        write_whole(&path, &text)?;
        Ok(path)
    }
}

/// A node may be reading the file.
fn write_whole(path: &Path, text: &str) -> std::io::Result<()> {
    let draft = path.with_extension("draft");
    std::fs::write(&draft, text)?;
    std::fs::rename(draft, path)
}
