//! Watching a drill while it runs.

use std::net::{Ipv4Addr, SocketAddr};

use tidegate::observe::LiveOptions;
use tidegate_drill::real::Show;

#[derive(clap::Args)]
pub(crate) struct Live {
    /// Serve the live page while it runs [default: a free port on loopback]
    #[arg(long, value_name = "IP:PORT", require_equals = true)]
    live: Option<Option<SocketAddr>>,
    /// Serve the live page, and open it in a browser
    #[arg(long)]
    open: bool,
    /// Serve the live page, and read it, every node's metrics and the status up to ten times a second
    #[arg(long)]
    watched: bool,
}

impl Live {
    pub(crate) fn options(&self) -> Option<Show> {
        let listen = self.live.flatten().unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
        let show = Show { page: LiveOptions { listen, open: self.open }, onlookers: self.watched };
        (self.live.is_some() || self.open || self.watched).then_some(show)
    }
}
