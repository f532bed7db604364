//! Seeing into a running cluster: its state, why messages failed, metrics, and a live page.
//!
//! ```no_run
//! use tidegate::{Catalogue, ClientKey, ClusterFile, observe::Watcher};
//!
//! let layout = ClusterFile::load("cluster.toml")?.layout;
//! let watcher = Watcher::start(&layout, ClientKey::load("keys/operator.key".as_ref())?)?;
//! println!("{}", watcher.overview()?);
//! for failure in watcher.explain(&Default::default(), &Catalogue::default())?.failures {
//!     println!("{failure}");
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod explain;
mod fleet;
mod gateways;
mod health;
mod holds;
#[cfg(feature = "http")]
mod http;
mod inspect;
#[cfg(feature = "http")]
mod live;
#[cfg(feature = "http")]
mod metrics;
mod overview;
mod remedies;
mod stops;
mod table;
mod totals;
mod watcher;
pub(crate) mod words;

pub use explain::{Explanation, Findings, Stage};
pub use fleet::{ActorView, Fleet};
pub use gateways::GatewayView;
pub use health::TroubleView;
pub use holds::HoldView;
#[cfg(feature = "http")]
pub use http::Server;
pub use inspect::{Inspection, KeyView, PartView, RuleView, TimerView, WaitingView};
#[cfg(feature = "cli")]
pub use live::LiveOptions;
#[cfg(feature = "http")]
pub use live::serve_live;
#[cfg(feature = "http")]
pub use metrics::serve_metrics;
pub use overview::{EventView, NodeState, NodeView, Overview, ShardView, ZoneView};
pub use stops::{StopView, Stops};
pub use tidegate_proto::observe::{Contact, Filter};
pub use totals::{OutcomeCount, StopFigures};
pub use watcher::Watcher;
pub(crate) use words::{hindrances, printable_json};

/// Version of the JSON of [`Overview`], [`Findings`], [`Inspection`] and [`Stops`].
const JSON_VERSION: u32 = 1;
