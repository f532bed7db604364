//! `layout`: prints the files that are in force.

use std::path::PathBuf;

use futures_lite::future::block_on;
use miette::{ensure, miette};
use tidegate_node::{fit_for, read_stored_layout};

use super::{Access, amending::Amender, kept::LayoutsOption, remark, say, seen::SeenFile};
use crate::{Client, Error, secs};

#[derive(Debug, clap::Args)]
pub struct Print {
    #[command(flatten)]
    access: Access,
    /// Print the rules file instead
    #[arg(long)]
    rules: bool,
    /// Print the rules file that is replacing it
    #[arg(long, conflicts_with = "rules")]
    next_rules: bool,
    /// Ask no node, and read what the node with this data directory has kept
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    #[command(flatten)]
    layouts: LayoutsOption,
}

impl Print {
    pub(super) fn run(self) -> miette::Result<()> {
        let version = match &self.data {
            Some(data) => {
                let cluster = &self.access.cluster;
                let outside = self.layouts.outside_of(data, &cluster.path, cluster.load().ok().as_ref());
                let copy = outside.and_then(|it| it.read_copy().ok()).unwrap_or_default();
                if copy.agreed.is_none() {
                    remark(format_args!(
                        "note: the node's copy of the layout was not found, and is newer if this data was restored. \
                         `--layouts` says where it is."
                    ));
                }
                let stored = read_stored_layout(data).map_err(Error::from)?.or_newer(fit_for(data, copy));
                stored
                    .agreed
                    .ok_or_else(|| miette!("{} has no layout that nodes have agreed on", data.display()))?
            }
            None => {
                let (layout, key) = self.access.load()?;
                ensure!(
                    key.grant().may_read(),
                    help = "issue one with `--read`",
                    "this key may not read the files"
                );
                let client = Client::start(&block_on(layout.fetch_running(&key))?, key)?;
                Amender::new(&client, secs(10)).newest()?.0
            }
        };
        let texts = version.texts().ok_or_else(Error::unreadable_layout)?;
        let text = match (self.rules, self.next_rules) {
            (true, _) => texts.rules.first().filter(|text| !text.is_empty()).ok_or("there is no rules file"),
            (_, true) => texts.rules.get(1).ok_or("no rules are being replaced"),
            _ => texts.cluster.as_ref().ok_or("this layout was made in code, and has no file"),
        };
        // Whoever learns that there is no such file has seen all that there is.
        SeenFile::beside(&self.access.cluster.path).add(|seen| match self.rules || self.next_rules {
            true => seen.note_rules(&version, usize::from(self.next_rules)),
            false => seen.note_cluster_file(&version),
        });
        let text = text.map_err(|why| miette!("{why}"))?;
        remark(format_args!("This is version {} of the layout.", version.id().number));
        if texts.rules.len() > 1 {
            remark(format_args!("It has two rules files, and both hold. `--next-rules` prints the second."));
        }
        if !version.head().revoked.is_empty() {
            remark(format_args!("It revokes the keys {:?}.", Vec::from_iter(&version.head().revoked)));
        }
        say!("{}", text.strip_suffix('\n').unwrap_or(text));
        Ok(())
    }
}
