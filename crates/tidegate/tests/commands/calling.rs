//! A client's calls are timed from their entry, and its replies are read or missed.

use std::{
    io::{BufRead, BufReader, Write},
    process::Stdio,
    thread,
};

use serde::{Deserialize, Serialize};
use tidegate::{Address, Client, Json, Signal, prelude::*};

use super::{
    Site, eventually,
    terminal::{Crane, Notes, Query},
};

const ENTRIES: &str = "[[actors]]\ntype = 'mirror'\ncount = 1\n";

/// Replies to every ping, and counts what becomes of the replies.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Mirror {
    delivered: usize,
    failed: usize,
}

#[derive(Serialize, Deserialize)]
struct Ping {}
#[derive(Serialize, Deserialize)]
struct Count;
messages!(Ping = "ping", Count = "count", Mirror = "mirror");

impl Actor for Mirror {
    const NAME: &str = "mirror";
    type Latch = ();

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        if report.message::<Ping>().is_some() || report.is_delivered() {
            *if report.is_delivered() { &mut self.delivered } else { &mut self.failed } += 1;
        }
        Ok(())
    }
}

impl Handle<Ping> for Mirror {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, ping: Ping, cx: &mut Context<Self>) -> Handled {
        cx.reply(&ping, Terms::normal(secs(3)).report_success()).map(drop)
    }
}

impl Handle<Count> for Mirror {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Count, cx: &mut Context<Self>) -> Handled {
        cx.answer(self).map(drop)
    }
}

pub(crate) fn app(name: &str) -> Option<App> {
    let mirror = ActorDef::<Mirror>::default().handles::<Ping>().handles::<Count>();
    (name == "calling").then(|| App::new().actor(mirror).starter(ENTRIES, "# None.\n"))
}

fn mirror(client: &Client) -> Addr<Mirror> {
    client.directory().nth(0).unwrap()
}

fn counts(client: &Client) -> Mirror {
    client.blocking_ask(mirror(client), &Count, Terms::control(secs(20))).unwrap()
}

pub(crate) fn the_time_to_encode_a_message_counts_against_its_deadline(site: &Site) {
    #[derive(Deserialize)]
    struct SlowNote(u32);
    impl Serialize for SlowNote {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            thread::sleep(millis(1100));
            serializer.serialize_newtype_struct("SlowNote", &self.0)
        }
    }
    messages!(SlowNote = "note");
    let (_up, client) = (site.up(), site.client("operator").unwrap());
    let crane = client.directory().nth::<Crane>(0).unwrap();
    for (note, within) in [(1, secs(1)), (2, secs(20))] {
        let sent = client.send(Address::from(crane), &SlowNote(note), Terms::control(within)).unwrap();
        assert_eq!(sent.blocking_settled().is_delivered(), note == 2);
    }
    assert_eq!(client.blocking_ask::<Notes, _, _>(crane, &Query, Terms::control(secs(20))).unwrap().0, [2]);
}

pub(crate) fn a_stop_that_is_late_before_it_leaves_still_trips(_: &Site) {
    let site = Site::of("looking-back");
    let (_up, client) = (site.up(), site.client("operator").unwrap());
    let mut hoist = client.attach(client.directory().endpoint("hoist/0").unwrap()).silence_after(secs(30));
    assert!(matches!(hoist.blocking_next(), Ok(Signal::GoSafe(_))));
    let crane = Address::Actor(client.directory().actor("crane/0").unwrap());
    let button = client.timed_from_now();
    thread::sleep(millis(300));
    let sent =
        button.send_json(crane, Json { kind: "stop", text: "null" }, Terms::safety(millis(20))).unwrap();
    assert!(matches!(hoist.blocking_next(), Ok(Signal::Trip(_))));
    assert!(!sent.blocking_settled().is_delivered());
}

pub(crate) fn send_prints_every_reply_that_counts_as_delivered(_: &Site) {
    let site = Site::of("calling");
    let (_up, client) = (site.up(), site.client("operator").unwrap());
    // A host with no core to spare refuses lower priorities.
    let mut send = site.command("send --priority control --within 20s");
    let mut send = send.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let lines = "{\"to\":\"mirror/0\",\"kind\":\"ping\"}\n".repeat(1000);
    send.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
    let slowly = BufReader::new(send.stdout.take().unwrap()).lines().inspect(|_| thread::sleep(millis(1)));
    let printed = slowly.filter(|line| line.as_ref().unwrap().starts_with("{\"reply\"")).count();
    assert!(send.wait().unwrap().success());
    eventually(|| matches!(counts(&client), Mirror { delivered, failed } if delivered + failed >= 1000));
    let delivered = counts(&client).delivered;
    assert!(0 < delivered && delivered <= printed, "{delivered} were delivered, and {printed} printed");
}

pub(crate) fn replies_to_a_binding_that_cannot_read_them_are_missed(_: &Site) {
    let site = Site::of("calling");
    let (_up, client, deaf) = (site.up(), site.client("operator").unwrap(), site.client("operator").unwrap());
    deaf.take_no_replies();
    assert!(
        deaf.send(mirror(&deaf), &Ping {}, Terms::normal(secs(20)))
            .unwrap()
            .blocking_outcome()
            .is_delivered()
    );
    eventually(|| matches!(counts(&client), Mirror { delivered, failed } if delivered + failed > 0));
    assert_eq!(counts(&client).delivered, 0);
}

pub(crate) fn a_message_without_fields_is_any_object_or_null(_: &Site) {
    let site = Site::of("calling");
    let _up = site.up();
    site.run("send mirror/0 ping null --within 20s").unwrap();
    site.run(r#"send mirror/0 count {"why":1} --ask --within 20s"#).unwrap();
    site.fails("send mirror/0 count 7 --ask --within 20s", "not delivered");
}

pub(crate) fn an_answer_does_not_pass_for_a_brake(_: &Site) {
    let site = Site::of("calling");
    let _up = site.up();
    site.fails("send mirror/0 count --ask --braked --priority control --within 20s", "not delivered");
}

pub(crate) fn json_may_take_the_whole_limit_and_no_more(site: &Site) {
    let (_nodes, client) = (site.nodes(), site.client("operator").unwrap());
    let [crane, other] =
        ["crane/0", "crane/1"].map(|it| tidegate::Address::Actor(client.directory().actor(it).unwrap()));
    let padded = |fields: &str, bytes: usize| format!("{{{fields}{}}}", " ".repeat(bytes - fields.len() - 2));
    let (normal, safety) = (Terms::normal(secs(20)), Terms::safety(secs(20)));
    for over in [0, 1] {
        let is_right = |report: tidegate::Report| match over {
            0 => report.is_delivered(),
            _ => matches!(report.failure(), Some(tidegate::Reason::TooLarge { .. })),
        };
        let locked = tidegate::Json { kind: "locked", text: &padded(r#""container":"A""#, (4 << 20) + over) };
        assert!(is_right(client.send_json(crane, locked, normal).unwrap().blocking_outcome()));
        let stop = tidegate::Json { kind: "stop", text: &padded("", (8 << 10) + over) };
        assert!(is_right(client.send_json(other, stop, safety).unwrap().blocking_outcome()));
        let query =
            tidegate::Json { kind: <super::Query as Message>::NAME, text: &padded("", (4 << 20) + over) };
        let answer = futures_lite::future::block_on(client.ask_json(crane, query, normal));
        assert_eq!(answer.is_ok(), over == 0, "{:?}", answer.err().map(|why| why.to_string()));
    }
}
