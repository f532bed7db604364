//! `status`, `explain`, `live`, and a node's metrics.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::Stdio,
};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidegate::prelude::*;

use crate::{
    Running, Site, eventually, note,
    terminal::{Crane, Stop, lift},
};

/// The whole response.
pub(super) fn get(port: u16, host: &str, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// A run of `live`.
pub(super) struct LivePage {
    port: u16,
    path: String,
    _process: Running,
}

impl LivePage {
    pub(super) fn start(site: &Site) -> Self {
        Self::with_key(site, "operator")
    }

    fn with_key(site: &Site, key: &str) -> Self {
        let mut command = site.command(&format!("live --listen 127.0.0.1:0 --key keys/{key}.key"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(child.stderr.take().unwrap()).lines().next().unwrap().unwrap();
        let rest = said.rsplit(':').next().unwrap();
        let (port, path) = rest.split_at(rest.find('/').unwrap());
        let _process = Running { output: BufReader::new(child.stdout.take().unwrap()), child };
        Self { port: port.parse().unwrap(), path: path.into(), _process }
    }

    /// Null while the page has no fresh picture.
    pub(super) fn state(&self) -> Value {
        let response = get(self.port, "localhost", &format!("{}state", self.path));
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap_or_default()
    }
}

pub(crate) fn the_live_page_is_only_at_an_address_that_its_key_gives(site: &Site) {
    site.run("key issue guest --target crane").unwrap();
    let [first, again, guest] = ["operator", "operator", "guest"].map(|key| LivePage::with_key(site, key));
    eventually(|| first.state().is_object());
    for path in ["/", "/state", &guest.path, &format!("{}state", guest.path)] {
        assert!(get(first.port, "localhost", path).starts_with("HTTP/1.1 404"), "{path}");
    }
    // So a display that stays open finds a page that was started again.
    assert_eq!(first.path, again.path);
}

/// Null if it printed none.
pub(super) fn json_of(site: &Site, line: &str) -> Value {
    serde_json::from_slice(&site.command(line).output().unwrap().stdout).unwrap_or_default()
}

pub(crate) fn status_and_readiness_name_the_replica_that_is_missing(site: &Site) {
    site.fails("status", "no node answered");
    let [first, second, third] = site.nodes();
    site.run("key issue tool --target crane").unwrap();
    eventually(|| site.run("status --key keys/tool.key").is_ok_and(|text| text.contains("3 of 3 nodes")));
    eventually(|| get(site.port, "localhost", "/ready").starts_with("HTTP/1.1 200"));

    drop(third);
    site.fails("status", "not healthy");
    eventually(|| {
        let shard = &json_of(site, "status --json")["shards"][0];
        shard["waiting_for"] == json!(["node-2"]) && shard["leader"].is_string()
    });
    drop(second);
    eventually(|| get(site.port, "localhost", "/ready").starts_with("HTTP/1.1 503"));

    // Two replicas that both restarted cannot know what the third has, whether or not one of them was out.
    drop(first);
    let _two = [0, 2].map(|n| site.spawn(&format!("node node-{n} --log error")));
    eventually(|| {
        let status = json_of(site, "status --json");
        let (trouble, states) =
            (status["shards"][0]["trouble"].as_str(), [0, 2].map(|n| &status["nodes"][n]["state"]));
        states == ["waiting"; 2]
            && trouble.is_some_and(|text| text.starts_with("stopped: waiting for node-1;"))
    });
    eventually(|| get(site.port, "localhost", "/ready").contains("waits for node-1\n"));
}

pub(crate) fn explain_names_the_rule_and_keeps_text_as_text(site: &Site) {
    let _nodes = site.nodes();
    let client = site.client("operator").unwrap();
    let crane = client.directory().nth::<Crane>(1).unwrap();
    eventually(|| {
        let sent = client.send(crane, &lift("\u{1b}[2J\nBOX-7"), Terms::control(millis(500))).unwrap();
        matches!(sent.blocking_outcome().outcome, Outcome::Missed(Reason::Constraint { .. }))
    });
    let found = &json_of(site, "explain crane/1 --kind lift --reason constraint --json")["failures"][0];
    assert_eq!(
        [&found["rule"], &found["to"], &found["outcome"]],
        ["twistlock/requires", "crane/1", "missed"]
    );
    let stages = found["stages"].as_array().unwrap();
    assert!(stages.iter().any(|stage| stage["what"] == "held by the rule"), "{found}");
    assert!(stages.iter().map(|stage| stage["ms"].as_f64().unwrap()).sum::<f64>() >= 499.9, "{found}");

    let text = site.run("explain").unwrap();
    assert!(text.contains("BOX-7") && !text.contains('\u{1b}') && !text.contains("\nBOX"), "{text}");
    assert!(site.run("explain crane/0").unwrap().starts_with("No node remembers"));
    site.fails("explain crane/9", "no actor or endpoint");
    site.fails("explain --reason slow", "deadline_too_short");
}

pub(crate) fn explain_names_kinds_that_its_program_does_not_list(site: &Site) {
    let _nodes = site.nodes();
    // With no gateway attached, the crane's commands fail.
    let client = site.client("operator").unwrap();
    let crane = client.directory().nth::<Crane>(0).unwrap();
    eventually(|| {
        client.send(crane, &crate::terminal::locked("A"), Terms::control(secs(1))).unwrap();
        client.send(crane, &lift("A"), Terms::control(secs(1))).unwrap().blocking_outcome().is_delivered()
    });
    site.run("send crane/0 stop --priority safety --within 20s").unwrap();
    site.fails("send crane/0 lfit --within 20s", "");
    let explain = || site.command("explain").env(crate::AS_BINARY, "calling").output().unwrap().stdout;
    let lines = [": lift from crane/0 to hoist/0", ": stop from crane/0 to hoist/0", ": lfit from client"];
    eventually(|| lines.iter().all(|line| String::from_utf8(explain()).unwrap().contains(line)));
}

pub(crate) fn send_tells_an_actor_that_it_has_taken_the_answer(site: &Site) {
    let _nodes = site.nodes();
    for _ in 0..3 {
        site.run("send crane/0 query --ask --within 6s").unwrap();
    }
    // The answer has half of that.
    std::thread::sleep(millis(3_500));
    let found = site.run("explain").unwrap();
    assert!(!found.contains("unconfirmed"), "{found}");
}

pub(crate) fn the_first_failed_stop_shows_in_status_and_metrics(site: &Site) {
    let _nodes = site.nodes();
    site.run("key issue tool --target crane").unwrap();
    let metrics = || [0, 3, 6].map(|offset| get(site.port + offset, "localhost", "/metrics")).concat();
    let lines = |text: &str| metrics().lines().filter(|line| line.starts_with(text)).count();
    let forbidden = r#"tidegate_messages_total{priority="safety",outcome="refused",reason="forbidden"}"#;
    eventually(|| site.run("status").is_ok() && lines("tidegate_healthy 1") == 3);
    assert_eq!([lines("tidegate_failed_stops_total 0"), lines(&format!("{forbidden} 0"))], [3, 3]);

    let tool = site.client("tool").unwrap();
    let sent = tool.send(tool.directory().nth::<Crane>(0).unwrap(), &Stop, Terms::safety(secs(9)));
    assert_eq!(sent.unwrap().blocking_outcome().outcome, Outcome::Refused(Reason::Forbidden));
    eventually(|| lines(r#"tidegate_trouble{name="stop_failed"} 1"#) == 1);
    assert_eq!([lines("tidegate_failed_stops_total 1"), lines(&format!("{forbidden} 1"))], [1, 1]);
    assert!(lines("tidegate_healthy 0") > 0);
    site.fails("status", "not healthy");
    assert!(json_of(site, "status --json")["troubles"].to_string().contains("forbidden"));
}

pub(crate) fn metrics_and_the_live_page_count_what_was_sent(site: &Site) {
    let nodes = site.nodes();
    let live = LivePage::start(site);
    let (port, state) = (live.port, || live.state());
    eventually(|| state()["healthy"] == true && state()["equipment"]["unknown_shards"] == 0);
    assert!(get(port, "127.0.0.1:1", &live.path).contains("default-src 'none'"));
    assert!(get(port, "rebound.example", &format!("{}state", live.path)).starts_with("HTTP/1.1 403"));
    site.fails(&format!("live --listen 127.0.0.1:{port}"), "cannot serve HTTP");

    let client = site.client("operator").unwrap();
    note(&client, 1);
    let quay = client.directory().set("quay").unwrap();
    let total = |series: &str| -> f64 {
        let pages = [0, 3, 6].map(|offset| get(site.port + offset, "localhost", "/metrics"));
        let lines = pages.iter().flat_map(|page| page.lines());
        lines.filter_map(|line| line.strip_prefix(series)?.trim().parse::<f64>().ok()).sum()
    };
    let delivered = r#"tidegate_messages_total{priority="safety",outcome="delivered",reason="none"}"#;
    let timed = || total(r#"tidegate_stop_seconds_bucket{le="+Inf"}"#);
    let not_handed = || state()["equipment"]["brakes"]["main"]["not_handed"].as_f64().unwrap_or(0.0);
    let counts = || [total(delivered), timed(), not_handed()];
    let changes = || total("tidegate_takeovers_total") + total("tidegate_hand_overs_total");
    // A change of leader may repeat a turn, or leave one without its time. So one stop must go by without any.
    eventually(|| {
        let (changed, expected) = (changes(), counts().map(|count| count + 3.0));
        let reports = client.broadcast(quay, &Stop, Terms::safety(secs(9))).unwrap().blocking_outcomes();
        assert!(reports.iter().all(|report| report.is_delivered()));
        eventually(|| changes() > changed || counts().iter().zip(expected).all(|(&now, due)| now >= due));
        let is_exact = counts() == expected;
        assert!(is_exact || changed > 0.0 || changes() > changed, "{:?} for {expected:?}", counts());
        is_exact
    });
    eventually(|| state()["zones"][0]["stops"]["delivered"].as_f64() == Some(timed()));

    eventually(|| {
        state()["equipment"]["stopped"][0]["actors"] == serde_json::json!(["crane/0", "crane/1", "crane/2"])
    });

    eventually(|| state()["nodes"][0]["leads"].as_u64() > Some(0));
    nodes[0].signal(Signal::KILL);
    eventually(|| {
        let state = state();
        let has_takeover =
            state["events"].as_array().unwrap().iter().any(|event| event["is_takeover"] == true);
        state["nodes"][0]["state"] == "silent" && has_takeover
    });
}
