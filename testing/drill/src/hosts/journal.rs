//! What a host keeps about its part of a drill, so that it can carry on after a restart.

use std::{collections::BTreeMap, fs, io, ops::Range, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidegate_scenario::Party;

use super::clock::Offset;
use crate::report::{Crash, Usage};

/// The format's name and version.
const HEADER: &[u8] = b"tidegate drill host 3\n";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Journal {
    /// An offset holds only for the boot in which it was measured.
    pub(super) offset: Option<(String, Offset)>,
    /// When this was last saved, on the drill's clock.
    pub(super) alive_at: i64,
    /// The furthest that this host may have been from the drill's clock.
    pub(super) clock_error: i64,
    /// When the drill was not running here although it should have been.
    pub(super) outages: Vec<Range<i64>>,
    /// It started late and found no trace of an earlier run, so it may be a replacement. Or it has rebooted.
    pub(super) may_have_lost_records: bool,
    pub(super) usage: BTreeMap<Party, Usage>,
    pub(super) crashes: Vec<Crash>,
    pub(super) notes: Vec<String>,
}

impl Journal {
    /// Gives the offset, if it still holds. Records are never synced, so a reboot may have lost the latest.
    pub(super) fn resume_in(&mut self, boot: &str) -> Option<Offset> {
        let (then, offset) = self.offset.take()?;
        self.may_have_lost_records |= then != boot;
        (then == boot).then_some(offset)
    }
}

/// Replaces the file in one step.
pub(super) fn save(value: &impl Serialize, path: &Path) -> Result<()> {
    let write = || -> io::Result<()> {
        let draft = path.with_added_extension("draft");
        fs::write(&draft, postcard::to_extend(value, HEADER.to_vec()).map_err(io::Error::other)?)?;
        fs::rename(draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(super) fn load<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.starts_with(HEADER),
        "{} is not from this version of `tidegate drill-host`",
        path.display()
    );
    postcard::from_bytes(&bytes[HEADER.len()..]).with_context(|| format!("{} is damaged", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_clock_nor_the_records_are_trusted_after_a_reboot() {
        let resumed = |boot| {
            let mut journal =
                Journal { offset: Some(("first".into(), Offset::exactly(7))), ..Journal::default() };
            (journal.resume_in(boot), journal.may_have_lost_records)
        };
        assert_eq!(resumed("first"), (Some(Offset::exactly(7)), false));
        assert_eq!(resumed("second"), (None, true));
    }
}
