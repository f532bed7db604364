//! A running node keeps an eye on its cluster file and rules, so that no edit of them passes for being in force.

use std::{
    fs,
    path::Path,
    sync::mpsc::{self, RecvTimeoutError},
    time::{Duration, SystemTime},
};

use tidegate_node::NodeHandle;
use tidegate_proto::observe::Trouble;

use crate::{ClusterFile, Error, deployment::reload, secs};

const LOOK_EVERY: Duration = secs(1);
const FILES_NOT_IN_FORCE: Trouble = Trouble::condition(
    "files_not_in_force",
    "put the files back and reload again, or restart as the manual says for that change",
);

/// Tells the node whenever its files change, and has it take them whenever that is asked for. Whoever asked believes
/// that they are now in force, so a failure stands as a trouble until a reload succeeds.
pub(super) fn watch(node: &NodeHandle, path: &Path, mut file: ClusterFile, asked: &mpsc::Receiver<()>) {
    let (mut seen, mut failure, mut is_asked) = (Vec::new(), None, false);
    loop {
        let stamps = stamps(path, &file);
        // A pipe cannot be read again unasked.
        if is_asked || stamps != seen && fs::metadata(path).ok().is_none_or(|it| it.is_file()) {
            seen = stamps;
            let texts = ClusterFile::load(path).and_then(|new| {
                file = new;
                file.parsed_texts()
            });
            node.note_files(texts.as_ref().ok().map(|texts| file.layout.draft(texts)));
            if is_asked {
                failure =
                    texts.map_err(Error::from).and_then(|texts| reload(node, &file.layout, &texts)).err();
                failure
                    .iter()
                    .for_each(|why| tracing::error!(%why, "keeping the old cluster file and rules"));
            }
        }
        if let Some(why) = &failure {
            // Any key may read a trouble, and an error in a file can quote that file.
            let is_plain = matches!(why, Error::NeedsRestart | Error::RulesEdited);
            let detail =
                if is_plain { why.to_string() } else { "its last reload failed; its log says why".into() };
            node.report_trouble(FILES_NOT_IN_FORCE, detail);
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
