//! What `layout` has shown and `apply` has sent from one directory. Its user may replace that, and nothing newer.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use tidegate_node::layout::Seen;

use super::remark;
use crate::layout::seeds_in;

/// It has a digest on each line, and only grows.
const NAME: &str = ".tidegate-seen";

pub(super) struct SeenFile(PathBuf);

impl SeenFile {
    /// Beside this cluster file. With seeds or a pipe, it is in the working directory.
    pub(super) fn beside(cluster: &Path) -> Self {
        let is_file = seeds_in(cluster).is_none() && cluster.is_file();
        Self(if is_file { cluster.with_file_name(NAME) } else { NAME.into() })
    }

    /// What cannot be read counts as not seen.
    pub(super) fn read(&self) -> Seen {
        let text = fs::read_to_string(&self.0).unwrap_or_default();
        Seen(text.lines().filter_map(|line| u64::from_str_radix(line, 16).ok()).collect())
    }

    pub(super) fn add(&self, note: impl FnOnce(&mut Seen)) {
        let mut seen = Seen::default();
        note(&mut seen);
        let lines =
            String::from_iter(seen.0.difference(&self.read().0).map(|digest| format!("{digest:016x}\n")));
        let append =
            || fs::OpenOptions::new().create(true).append(true).open(&self.0)?.write_all(lines.as_bytes());
        if !lines.is_empty()
            && let Err(why) = append()
        {
            remark(format_args!(
                "note: cannot write {}, so `apply` may ask for `--base`: {why}",
                self.0.display()
            ));
        }
    }
}
