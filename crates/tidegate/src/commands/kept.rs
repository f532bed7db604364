//! How a command on a node's machine finds what that node keeps outside its data.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tidegate_node::{Identity, OutsideFiles, default_layouts, link::NodeKeys};

use crate::{ClusterFile, layout::KEYS};

#[derive(Debug, clap::Args)]
pub(super) struct LayoutsOption {
    /// Where the node keeps what must outlive its data [default: layouts, beside the cluster file's `keys`]
    #[arg(long, value_name = "DIR")]
    layouts: Option<PathBuf>,
}

impl LayoutsOption {
    /// Those of the node whose data directory this is. An empty one is known only by its name and by the cluster file,
    /// whose key this user may be unable to read. `file` was read from `path`.
    pub(super) fn outside_of(
        &self,
        data: &Path,
        path: &Path,
        file: Option<&ClusterFile>,
    ) -> Option<OutsideFiles> {
        let keys = file.map_or(Path::new(KEYS), |file| &file.keys);
        let layouts = self
            .layouts
            .clone()
            .unwrap_or_else(|| default_layouts([keys].into_iter().chain(file.map(|_| path)), data));
        let identity: Option<Identity> =
            fs::read(data.join("identity.toml")).ok().and_then(|bytes| toml::from_slice(&bytes).ok());
        let (cluster, node, marks) = match &identity {
            Some(Identity { cluster, node, keys }) => (&**cluster, &**node, &keys[..]),
            None => (file?.layout.name(), data.file_name()?.to_str()?, &[][..]),
        };
        let mark = match marks {
            [only] => only.clone(),
            _ => NodeKeys::load(keys).ok()?.current().ok()?.mark(),
        };
        Some(OutsideFiles::new(&layouts, cluster, &mark, node))
    }
}
