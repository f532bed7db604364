//! A running node keeps an eye on its cluster file and rules, so that no edit of them passes for being in force.

use std::{
    fs,
    path::Path,
    sync::mpsc::{self, RecvTimeoutError},
    time::{Duration, SystemTime},
};

use tidegate_node::NodeHandle;

use crate::{ClusterFile, secs};

const LOOK_EVERY: Duration = secs(1);

/// Tells the node whenever its files change, or a reload is asked for. Whoever asked may believe that they are now in force.
pub(super) fn watch(node: &NodeHandle, path: &Path, mut file: ClusterFile, asked: &mpsc::Receiver<()>) {
    let (mut seen, mut is_asked) = (Vec::new(), false);
    loop {
        let stamps = stamps(path, &file);
        // A pipe cannot be read again unasked.
        if is_asked || stamps != seen && fs::metadata(path).ok().is_none_or(|it| it.is_file()) {
            seen = stamps;
            let files = ClusterFile::load(path).and_then(|new| {
                file = new;
                file.draft()
            });
            if let Some(why) = files.as_ref().err().filter(|_| is_asked) {
                tracing::error!(%why, "cannot read the cluster file or the rules");
            }
            node.note_files(files.ok(), is_asked);
        }
        is_asked = match asked.recv_timeout(LOOK_EVERY) {
            Err(RecvTimeoutError::Disconnected) => return,
            received => received.is_ok(),
        };
    }
}

fn stamps(path: &Path, file: &ClusterFile) -> Vec<Option<(SystemTime, u64)>> {
    let paths = [path].into_iter().chain(file.rules_files().flatten().map(|path| &**path));
    paths.map(|path| fs::metadata(path).and_then(|it| Ok((it.modified()?, it.len()))).ok()).collect()
}
