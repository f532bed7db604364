//! A cluster's layout as a chain of versions, of which every node keeps the newest.
//!
//! Each node has a [`Registrar`], and each client a [`Follower`]. A command uses a [`Lookup`] to read a version, and an
//! [`Amendment`] to make the next. All are state machines with no socket, disk, thread or clock. The protocol only
//! carries their [`Word`]s, so no message waits for them, and they say nothing while the layout stays as it is.

mod amendment;
mod backups;
mod changes;
mod download;
mod follower;
mod growing;
mod handout;
mod head;
mod line;
mod lookup;
mod past;
mod proposal;
mod registrar;
mod seen;
mod stored;
mod version;
mod vetting;
mod words;

pub use amendment::{Amendment, Progress};
pub use changes::{Change, in_brief};
pub use follower::{Follower, Heads, Reread, Update};
pub use growing::handshake_digest;
pub use head::{Enforced, Head, LEVEL, NodeEntry};
pub use line::Line;
pub use lookup::{Lookup, Wanted};
pub use proposal::can_agree;
pub use registrar::{Origin, Registrar};
pub use seen::Seen;
pub use stored::Stored;
pub use version::{Extent, Texts, Version, VersionId};
pub use vetting::Vetting;
pub use words::{Errand, Founding, Mail, Revocation, Stance, Word, post};
