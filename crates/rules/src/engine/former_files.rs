//! What a node knows of the files on which release 0.6.0 last ran.
//!
//! That release logged too little to tell an edit that comes with the upgrade from the upgrade itself.

use std::sync::Arc;

use crate::engine::Rules;
use tidegate_base::Cluster;

/// Only a shard's first leader after the upgrade reads it.
#[derive(Debug)]
pub struct FormerFiles {
    pub cluster: Arc<Cluster>,
    /// `None` if they do not fit the present program.
    pub rules: Option<Arc<Rules>>,
}
