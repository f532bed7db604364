//! The live page. One thread asks the nodes, so browsers add nothing to their load.

mod brakes;
mod equipment;
mod history;

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use axum::{
    Router,
    http::{StatusCode, header},
    routing::get,
};
use tidegate_proto::observe::Question;

use self::{
    equipment::Equipment,
    history::{History, PERIOD},
};
use super::{Server, Watcher, watcher::reading};
use crate::{Error, client::Inquiries, secs};

/// An older picture is not served, so that a poller that has stopped does not leave the page green.
const STALE_AFTER: Duration = secs(3);
/// A cluster has about twice as many shards as nodes, so each is asked half as often.
const PERIODS_A_POLL: u64 = 2;
/// Even text that got into the page as markup could neither run nor load anything.
const POLICY: &str =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:";

/// The options of a command that serves the live page.
#[cfg(feature = "cli")]
#[derive(Clone, Debug, clap::Args)]
pub struct LiveOptions {
    /// Where to serve the live page. It is not encrypted, so take care beyond loopback
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7399")]
    pub listen: SocketAddr,
    /// Open the live page in a browser
    #[arg(long)]
    pub open: bool,
}

#[cfg(feature = "cli")]
impl LiveOptions {
    /// Serves the page, says where on standard error, and opens it if asked to.
    pub fn serve(&self, watcher: Watcher) -> Result<Server, Error> {
        let server = serve_live(watcher, self.listen)?;
        let url = format!("http://{}{}", server.address(), server.path());
        eprintln!("The live page is at {url}");
        if self.open
            && let Err(why) = open_privately(&url)
        {
            eprintln!("Open it yourself, since no browser could be started: {why}");
        }
        Ok(server)
    }
}

/// Every user of the host can read a browser's arguments, so it is given a private file that leads on to the page.
#[cfg(feature = "cli")]
fn open_privately(url: &str) -> std::io::Result<()> {
    let file = tempfile::Builder::new().prefix("tidegate-live-").suffix(".html").tempfile()?;
    std::fs::write(&file, format!("<!doctype html><meta http-equiv=\"refresh\" content=\"0;url={url}\">"))?;
    // The browser may read it after this program has ended.
    open::that_detached(file.keep()?.1)
}

/// Serves a page that shows the watcher's cluster as it runs. It shows what the watcher's key may read, so it is at a
/// [path](Server::path) that only that key gives.
pub fn serve_live(watcher: Watcher, address: SocketAddr) -> Result<Server, Error> {
    let layout = watcher.client.layout();
    let (mut history, mut equipment) = (History::new(&layout), Equipment::new(&layout));
    let state = Arc::new(Mutex::new(picture(&watcher, &history, &mut equipment)));
    let shared = Arc::downgrade(&state);
    let respond = |content_type: &'static str, body: String| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-store"),
        ];
        std::future::ready((headers, body))
    };
    let asset = move |content_type, body: &'static str| get(move || respond(content_type, body.into()));
    let latest = move || {
        let (made, json) = &*state.lock().expect("no panic");
        let fresh =
            (made.elapsed() < STALE_AFTER).then(|| respond("application/json", json.clone()).into_inner());
        std::future::ready(fresh.ok_or(StatusCode::SERVICE_UNAVAILABLE))
    };
    let path = format!("/{}/", watcher.client.page_token());
    let page = Router::new()
        .route("/", asset("text/html; charset=utf-8", include_str!("index.html")))
        .route("/live.css", asset("text/css", include_str!("live.css")))
        .route("/live.js", asset("text/javascript; charset=utf-8", include_str!("live.js")))
        .route("/concerns.js", asset("text/javascript; charset=utf-8", include_str!("concerns.js")))
        .route("/state", get(latest));
    let elsewhere =
        async || (StatusCode::NOT_FOUND, "use the address that was printed when this page was started\n");
    let mut server =
        Server::start("live-page", address, Router::new().nest(&path, page).fallback(elsewhere))?;
    server.path = path;
    thread::spawn(move || {
        let inquiries = Inquiries::new(&watcher.client);
        for period in 0u64.. {
            watcher.ask(&Question::Status, watcher.client.nodes_in_service().into_iter());
            thread::sleep(PERIOD);
            let answers = watcher.answers().into_iter();
            history.follow(&watcher.client);
            equipment.follow(&watcher.client);
            history.add(Instant::now(), answers.filter_map(|(node, answer)| Some((node, reading(answer)?))));
            if period % PERIODS_A_POLL == 0 {
                equipment.poll(Instant::now(), &inquiries);
            }
            let Some(state) = shared.upgrade() else { return };
            let picture = picture(&watcher, &history, &mut equipment);
            *state.lock().expect("no panic") = picture;
        }
    });
    Ok(server)
}

fn picture(watcher: &Watcher, history: &History, equipment: &mut Equipment) -> (Instant, String) {
    let now = Instant::now();
    let overview = history.overview(now);
    equipment.note_outages(now, &overview.shards);
    equipment.note_parked(&overview.parked);
    equipment.note_brakes(&overview.gateways);
    let mut state = history.to_json(now, overview, || watcher.silence());
    state["equipment"] = equipment.to_json(now);
    (now, state.to_string())
}
