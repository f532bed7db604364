//! Jobs with ids, and topics whose records lie in files, against real nodes.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidegate::{
    AskError, Reason,
    topics::{Cursor, Item, Selection},
};

use super::*;

#[derive(Default, Serialize, Deserialize)]
struct Clerk {
    jobs: u32,
}

#[derive(Serialize, Deserialize)]
struct Job {
    topic: String,
    number: u32,
    filler: String,
}

/// The clerk counts it as a job, and answers with its count and this many bytes, unless that is none.
#[derive(Serialize, Deserialize)]
struct Book(usize);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Booked(u32, String);

messages!(Job = "job", Book = "book", Booked = "booked");

impl Actor for Clerk {
    const NAME: &str = "clerk";
    type Latch = ();
}

impl Handle<Job> for Clerk {
    const BUDGET: Duration = millis(5);
    fn handle(&mut self, job: Job, cx: &mut Context<Self>) -> Handled {
        self.jobs += 1;
        cx.publish(&job.topic, &job);
        Ok(())
    }
}

impl Handle<Book> for Clerk {
    const BUDGET: Duration = millis(5);
    fn handle(&mut self, Book(bytes): Book, cx: &mut Context<Self>) -> Handled {
        self.jobs += 1;
        cx.reply(&Booked(0, "no answer".into()), Terms::normal(secs(5)))?;
        if bytes > 0 {
            cx.answer(&Booked(self.jobs, "x".repeat(bytes)))?;
        }
        Ok(())
    }
}

pub(crate) fn app(name: &str) -> Option<App> {
    let app = || {
        App::new().actor(ActorDef::<Clerk>::default().handles::<Job>().handles::<Book>()).command::<Booked>()
    };
    (name == "publishing").then(|| app().retain("scans/*", secs(3600), 4))
}

fn job(topic: &str, number: u32, bytes: usize) -> Job {
    Job { topic: topic.into(), number, filler: "x".repeat(bytes) }
}

fn publish(client: &Client, job: &Job) {
    let (clerk, id) = (client.directory().nth::<Clerk>(0).unwrap(), format!("{}.{}", job.topic, job.number));
    let send = || client.send_with_id(&id, clerk, job, Terms::normal(secs(20))).unwrap();
    eventually(|| send().blocking_outcome().is_delivered());
}

/// Each record's number, and each gap's reason.
fn read(site: &Site, pattern: &str) -> Vec<Value> {
    let mut text = String::new();
    eventually(|| site.run(&format!("subscribe {pattern} --no-follow")).map(|it| text = it).is_ok());
    let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.map(|it| it.get("reason").unwrap_or(&it["message"]["number"]).clone()).collect()
}

fn files(site: &Site, node: usize) -> Vec<PathBuf> {
    let all = fs::read_dir(site.path(&format!("data/node-{node}/topics"))).into_iter().flatten();
    all.map(|it| it.unwrap().path()).filter(|it| it.extension().is_some_and(|it| it == "records")).collect()
}

pub(crate) fn records_outlast_a_busier_topic_a_wiped_disk_damaged_files_and_a_restore(_: &Site) {
    let site = &Site::of("publishing");
    let (mut nodes, client) = (site.nodes(), site.client("operator").unwrap());
    for number in 0..40 {
        publish(&client, &job("moves", number, 60_000));
        publish(&client, &job("scans/quay", number, 150_000));
    }
    let moves = Vec::from_iter((0..40).map(Value::from));
    eventually(|| read(site, "scans/*")[0] == "dropped");
    assert_eq!(read(site, "moves"), moves);

    let names = |node| Vec::from_iter(files(site, node).iter().map(|it| it.file_name().unwrap().to_owned()));
    let has_all = |node| names(2).len() >= 8 && names(2).iter().all(|name| names(node).contains(name));
    eventually(|| has_all(0) && has_all(1));
    nodes[1].ends_well_on(Signal::TERM);
    fs::remove_dir_all(site.path("data/node-1")).unwrap();
    nodes[1] = site.node(1);
    eventually(|| has_all(1));
    for path in [0, 2].into_iter().flat_map(|node| files(site, node)) {
        fs::write(path, "damaged").unwrap();
    }
    assert_eq!(read(site, "moves"), moves);

    site.run("backup backup").unwrap();
    drop(nodes);
    site.run("restore backup").unwrap();
    let _nodes = site.nodes();
    let mut restored = read(site, "moves");
    restored.retain(|it| it != "restored");
    assert_eq!(restored, moves);
}

pub(crate) fn a_file_that_no_disk_has_keeps_status_failing_until_it_is_given_up(_: &Site) {
    let site = &Site::of("publishing");
    let (nodes, client) = (site.nodes(), site.client("operator").unwrap());
    (0..30).for_each(|number| publish(&client, &job("moves", number, 60_000)));
    // The log has a file's records until its leader has heard that two disks do, and a start would write it anew from
    // there. Each of these rounds of files needs several commits after the last.
    for round in 1..=3 {
        eventually(|| (0..3).all(|node| files(site, node).len() > round));
        (0..30).for_each(|number| publish(&client, &job("other", number, 60_000)));
    }
    drop(nodes);
    let oldest = |node| {
        files(site, node).into_iter().find(|it| it.to_string_lossy().split('.').rev().nth(4) == Some("0"))
    };
    let damaged = [0, 1, 2].map(|node| oldest(node).unwrap());
    damaged.iter().for_each(|path| fs::write(path, "damaged").unwrap());
    let _nodes = [0, 1, 2].map(|node| site.node(node));
    eventually(|| damaged.iter().all(|path| path.with_extension("records.damaged").exists()));
    assert!(site.run("status").is_err() && site.run("go-on-without node-0").is_err());
    eventually(|| site.run("go-on-without node-0 --accept-loss").is_ok());
    let left = read(site, "moves");
    assert!(left[0] == "dropped" && left[1] != 0 && left.last().unwrap() == 29, "{left:?}");
    eventually(|| site.run("backup backup").is_ok());
}

pub(crate) fn a_reader_begins_and_ends_at_places_and_not_at_times(_: &Site) {
    let site = &Site::of("publishing");
    let (_nodes, client) = (site.nodes(), site.client("operator").unwrap());
    let number = |item| match item {
        Item::Record(record) => serde_json::from_str::<Job>(&record.json.to_string()).unwrap().number,
        Item::Gap(gap) => panic!("{gap:?}"),
    };
    (0..40).for_each(|number| publish(&client, &job("moves", number, 60_000)));
    let mut until_now = client.subscribe(&Selection::of(["moves"]).follow(false), Cursor::default()).unwrap();
    let first = until_now.blocking_next().unwrap();
    // This reader begins before its time has come.
    let time = std::time::SystemTime::now() + secs(3);
    let mut from_then = client.subscribe(&Selection::of(["moves"]).since(time), Cursor::default()).unwrap();
    // The first that it gets is neither one that was delivered before its time, nor later than one sent after it.
    let (mut later, mut least, mut most) = (40.., 40, None);
    eventually(|| {
        let next = later.next().unwrap();
        most = most.or((std::time::SystemTime::now() > time + secs(1)).then_some(next));
        publish(&client, &job("moves", next, 0));
        if std::time::SystemTime::now() < time - secs(1) {
            least = next + 1;
        }
        let item = futures_lite::future::block_on(futures_lite::future::poll_once(from_then.next()));
        let first = item.map(|it| number(it.unwrap().unwrap()));
        first.inspect(|first| assert!((least..=most.unwrap_or(next)).contains(first), "{first}")).is_some()
    });
    let rest = std::iter::from_fn(|| until_now.blocking_next().unwrap());
    assert_eq!(Vec::from_iter(first.into_iter().chain(rest).map(number)), Vec::from_iter(0..40));
}

pub(crate) fn a_repeat_of_a_question_gets_the_first_answer_after_a_restart_of_everything(_: &Site) {
    let site = &Site::of("publishing");
    site.run("key issue feed --target clerk").unwrap();
    let (nodes, terms) = (site.nodes(), Terms::normal(secs(20)));
    let ask = |key, id, bytes| {
        let client = site.client(key).unwrap();
        let clerk = client.directory().nth::<Clerk>(0).unwrap();
        loop {
            match client.blocking_ask_with_id::<Booked, _, _>(id, clerk, &Book(bytes), terms) {
                Ok(Booked(count, filler)) if filler.len() == bytes => break Ok(count),
                Err(AskError::NotDelivered(report)) if report.failure() != Some(&Reason::IdReused) => {}
                other => break Err(format!("{other:?}")),
            }
        }
    };
    let on_the_command_line = || {
        let answer = site.run("send clerk/0 book 2 --ask --id d --within 20s").ok()?;
        answer
            .lines()
            .map(|it| serde_json::from_str::<Value>(it).unwrap())
            .find_map(|it| it["answer"]["message"][0].as_u64())
    };
    assert_eq!([ask("feed", "a", 1), ask("feed", "b", 700_000), ask("feed", "a", 1)], [1, 2, 1].map(Ok));
    assert!(ask("feed", "c", 0).unwrap_err().contains("Unanswered"));
    eventually(|| on_the_command_line() == Some(4));
    drop(nodes);
    let _nodes = site.nodes();
    assert_eq!([ask("feed", "b", 700_000), ask("feed", "a", 1), ask("operator", "a", 1)], [2, 1, 5].map(Ok));
    assert!(ask("feed", "a", 2).unwrap_err().contains("IdReused"));
    eventually(|| on_the_command_line() == Some(4));
}

pub(crate) fn many_repeats_get_their_answers_although_nobody_polls_them_until_their_deadlines(_: &Site) {
    use futures_lite::future::{block_on, poll_once};
    const COUNT: usize = 600;
    let site = &Site::of("publishing");
    let (_nodes, within) = (site.nodes(), secs(10));
    let client = site.client("operator").unwrap();
    let (clerk, terms) = (client.directory().nth::<Clerk>(0).unwrap(), Terms::normal(within));
    let ids = Vec::from_iter((0..COUNT).map(|number| number.to_string()));
    let ask = |id| client.ask_with_id::<Booked, _, _>(id, clerk, &Book(3), terms);
    let first = |id| std::iter::repeat_with(|| block_on(ask(id))).find_map(Result::ok).unwrap();
    let first = Vec::from_iter(ids.iter().map(String::as_str).map(first));

    let mut repeats = Vec::from_iter(ids.iter().map(|id| Box::pin(ask(id))));
    let early = Vec::from_iter(repeats.iter_mut().map(|it| block_on(poll_once(it))));
    std::thread::sleep(within);
    let answers =
        early.into_iter().zip(repeats).map(|(early, it)| early.unwrap_or_else(|| block_on(it)).unwrap());
    assert_eq!(Vec::from_iter(answers), first);
}
