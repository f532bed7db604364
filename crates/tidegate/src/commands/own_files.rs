//! A running node keeps an eye on its cluster file and rules, so that no edit of them passes for being in force.

use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, SystemTime},
};

use tidegate_node::{Difference, NodeHandle};

use crate::{ClusterFile, deployment::own_files, secs};

const LOOK_EVERY: Duration = secs(1);

/// Tells the node whenever its files change, or a reload is asked for.
pub(super) fn watch(node: &NodeHandle, path: &Path, mut file: ClusterFile, asked: &mpsc::Receiver<()>) {
    // A pipe cannot be read again.
    if !path.is_file() {
        return;
    }
    let (mut seen, mut are_expected) = (Vec::new(), true);
    loop {
        let stamps = stamps(path, &file);
        if are_expected || stamps != seen {
            seen = stamps;
            let texts = ClusterFile::load(path).and_then(|new| {
                file = new;
                file.parsed_texts()
            });
            node.note_files(match texts {
                Ok(texts) => own_files(file.layout.clone(), texts, are_expected),
                Err(why) => {
                    // Any key may read a remark, and an error in a file can quote that file.
                    tracing::warn!(%why, "cannot read the cluster file and the rules");
                    let remark = "has files that cannot be read, and would not start with them";
                    Arc::new(move |_| {
                        Some(Difference { remark: remark.into(), were_applied: false, are_expected })
                    })
                }
            });
        }
        are_expected = match asked.recv_timeout(LOOK_EVERY) {
            Err(RecvTimeoutError::Disconnected) => return,
            received => received.is_ok(),
        };
    }
}

fn stamps(path: &Path, file: &ClusterFile) -> Vec<Option<(SystemTime, u64)>> {
    let paths = [path].into_iter().chain(file.rules.as_deref());
    paths.map(|path| fs::metadata(path).and_then(|it| Ok((it.modified()?, it.len()))).ok()).collect()
}
