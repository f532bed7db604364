//! What faults do to the data of a node that they have killed.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use tidegate_scenario::Effect;

use super::orders::Stage;

#[derive(Default)]
pub(super) struct Disks {
    /// By incident and node.
    copies: BTreeMap<(usize, u32), JoinHandle<io::Result<PathBuf>>>,
}

impl Disks {
    /// Copies a node's data in the background, for a `stale-disk` incident that is still to come.
    pub(super) fn copy(&mut self, stage: &Stage, incident: usize, node: u32) {
        let (from, to) = (stage.data_of(node), stage.data.join(format!("copy-{incident}-of-{node}")));
        let copy = move || {
            remove(&to)?;
            // Another fault may have wiped it, and then the old disk is an empty one.
            if from.exists() { tidegate_faults::copy_live(&from, &to) } else { fs::create_dir_all(&to) }?;
            Ok(to)
        };
        self.copies.insert((incident, node), thread::spawn(copy));
    }

    pub(super) fn strike(&mut self, stage: &Stage, incident: usize, effect: Effect, node: u32) -> Result<()> {
        let data = stage.data_of(node);
        let done = match effect {
            Effect::Wipe => remove(&data),
            Effect::CorruptLog if data.exists() => tidegate_faults::damage(&data, stage.scenario.seed),
            Effect::StaleDisk { .. } => {
                let copy = self.copies.remove(&(incident, node)).expect("the copy is cued before the strike");
                let copy = copy.join().expect("copying does not panic");
                copy.and_then(|copy| remove(&data).and_then(|()| fs::rename(copy, &data)))
            }
            _ => Ok(()),
        };
        done.with_context(|| format!("cannot carry out {} in {}", effect.name(), data.display()))
    }
}

impl Drop for Disks {
    /// A copy that went on would put files back into a directory that is being removed.
    fn drop(&mut self) {
        std::mem::take(&mut self.copies).into_values().for_each(|copy| drop(copy.join()));
    }
}

fn remove(dir: &Path) -> io::Result<()> {
    if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) }
}
