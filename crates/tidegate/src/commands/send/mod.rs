//! `send`: JSON in, outcomes out.

mod request;

use std::{
    io::{self, BufRead, Read, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, Sender, TryRecvError},
    },
    thread,
    time::{Duration, Instant},
};

use futures_lite::future::{self, block_on, poll_once};
use humantime_serde::re::humantime::parse_duration;
use miette::{IntoDiagnostic, WrapErr, ensure};
use serde::Serialize;
use serde_json::value::RawValue;

use self::request::{Request, Response};
use super::Access;
use crate::{
    Client, Priority, Reason,
    client::Purpose,
    observe::printable_json,
    plain::{self, PlainCommand, PlainReport},
};

/// So much of the input is read while the client connects. A writer that has more waits.
const EARLY_BYTES_MAX: usize = 1 << 20;

/// Twice the largest message, so that one that is somewhat too large is refused as such.
const LINE_BYTES_MAX: u64 = 2 * tidegate_proto::BYTES_MAX as u64;
const WINDOW_BYTES: usize = 16 << 20;
/// Output that is gathered before a write, while more is ready.
const OUTPUT_BYTES: usize = 32 << 10;

const EXAMPLES: &str = r#"Examples:
  send crane/0 lift '{"container": "A"}' --within 100ms --priority control
  send crane/0 lift '{"container": "A"}' --within 1s --id job-4711
  send quay stop --broadcast --within 20ms --priority safety
  send crane/0 where --ask --within 200ms
  echo '{"to": "crane/0", "kind": "resume", "priority": "safety", "within_ms": 20}' | send

The exit code is 0 only if everything was delivered, and each safety message in time."#;

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Send {
    #[command(flatten)]
    access: Access,
    /// The actor. Without it, each line of standard input is one send
    #[arg(requires_all = ["kind", "within"])]
    to: Option<String>,
    /// The kind of message
    kind: Option<String>,
    /// Its fields, as JSON
    #[arg(default_value = "{}", value_parser = |text: &str| RawValue::from_string(text.into()))]
    message: Box<RawValue>,
    /// TO is a set, and each member gets the message
    #[arg(long, requires = "to")]
    broadcast: bool,
    /// The message is a question: print its answer
    #[arg(long, requires = "to", conflicts_with = "broadcast")]
    ask: bool,
    /// Makes it safe to repeat: a later send with this id gets the first outcome or answer, and never runs again
    #[arg(long, requires = "to", conflicts_with = "broadcast")]
    id: Option<String>,
    #[command(flatten)]
    terms: DefaultTerms,
    /// Read no further line while this many, or 16 MiB of them, await their outcomes
    #[arg(long, default_value_t = 20_000, value_name = "LINES",
        value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    window: u32,
}

/// For sends that do not state their own.
#[derive(Debug, clap::Args)]
struct DefaultTerms {
    /// The deadline, such as 100ms, counted from when the message is read and the client is connected. A safety
    /// message is also reported as late if the wait for the nodes took it past that
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    within: Option<Duration>,
    /// safety, control, normal or bulk
    #[arg(long, default_value = "normal", value_parser = plain::priority)]
    priority: Priority,
    /// Not to be delivered earlier than this
    #[arg(long, default_value = "0s", value_name = "TIME", value_parser = parse_duration)]
    release: Duration,
    /// For a declared trip: also wait for the gateways, and fail unless all have been handed it
    #[arg(long)]
    braked: bool,
}

/// A send whose response has not been printed.
struct Open {
    line: u64,
    bytes: usize,
    response: future::Boxed<Response>,
}

/// The reader's end of the open sends. It bounds memory, and keeps a long file from overloading the cluster.
struct Window {
    opened: Sender<Open>,
    /// The size of each send that has been printed.
    closed: Receiver<usize>,
    lines_left: u32,
    bytes: usize,
}

impl Window {
    /// Returns when there is room for another, or with `None` if the printer has ended.
    fn push(&mut self, open: Open) -> Option<()> {
        (self.lines_left, self.bytes) = (self.lines_left - 1, self.bytes + open.bytes);
        self.opened.send(open).ok()?;
        while self.lines_left == 0 || self.bytes >= WINDOW_BYTES {
            (self.lines_left, self.bytes) = (self.lines_left + 1, self.bytes - self.closed.recv().ok()?);
        }
        Some(())
    }
}

impl Send {
    pub(super) fn run(self) -> miette::Result<()> {
        // Seeds can take seconds to give the layout. So a stop is dated, and the first lines are read, before that.
        let (asked, is_connected) = (Instant::now(), Arc::new(AtomicBool::new(false)));
        let (reading, mut first) = (self.to.is_none().then(|| read_early_lines(is_connected.clone())), None);
        let (layout, key) = self.access.load()?;
        let directory = layout.directory();
        let learn = || {
            // It is asked until it gives a purpose, and only one line can be put back.
            first.is_none().then_some(())?;
            let line: &Line = first.insert(reading.as_ref()?.try_recv().ok()?).as_ref().ok()?;
            Some(Request::parse(line.text()).ok()?.purpose(directory, &self.terms))
        };
        let purpose = self.request().map_or(Purpose::Unknown, |it| it.purpose(directory, &self.terms));
        let client = block_on(Client::connect_for(&layout, key, purpose, learn))?;
        let (connected, listener) = (Instant::now(), client.clone());
        is_connected.store(true, Ordering::Relaxed);
        let replies = thread::spawn(move || print_replies(&listener));

        let ((opened, open), (close, closed)) = (mpsc::channel(), mpsc::channel());
        let window = Window { opened, closed, lines_left: self.window, bytes: 0 };
        let (read, printed) = thread::scope(|scope| {
            let printer = scope.spawn(|| print_responses(&client, open, close));
            let posted = match reading {
                None => self.post_one(&client, window, asked),
                Some(early) => self.post_lines(&client, window, (first.into_iter().chain(early), connected)),
            };
            (posted, printer.join().expect("printing does not panic"))
        });
        // Sends are still open if nobody reads the output.
        client.blocking_flush();
        // The replies that wait count as delivered, so all are printed, and no more are taken.
        client.disconnect()?;
        let replied = replies.join().expect("printing does not panic");
        read?;
        let Tally { sends, failed, lacks_handler } =
            printed.into_diagnostic().wrap_err("cannot write the outcomes")?;
        replied.into_diagnostic().wrap_err("cannot write the replies")?;
        let summary = format!("not delivered, answered or braked as asked: {failed} of {sends}");
        ensure!(
            !lacks_handler,
            help = "check the kind's name. A stop or a resume needs `--priority safety`",
            "{summary}"
        );
        ensure!(failed == 0, "{summary}");
        Ok(())
    }

    /// The send that the arguments describe.
    fn request(&self) -> Option<Request<'_>> {
        let (to, kind) = self.to.as_ref().zip(self.kind.as_ref())?;
        Some(Request::one(to, kind, &self.message, self.broadcast, self.ask).with_id(self.id.as_deref()))
    }

    fn post_one(&self, client: &Client, mut window: Window, asked: Instant) -> miette::Result<()> {
        let request = self.request().expect("a recipient requires a kind");
        let response =
            request.post(client, (client, Some(asked)), &self.terms).map_err(miette::Report::msg)?;
        window.push(Open { line: 1, bytes: 0, response });
        Ok(())
    }

    fn post_lines(
        &self,
        client: &Client,
        mut window: Window,
        (early, connected): (impl Iterator<Item = io::Result<Line>>, Instant),
    ) -> miette::Result<()> {
        let mut input = None;
        let later = std::iter::repeat_with(|| Line::read(input.get_or_insert_with(|| io::stdin().lock())));
        let lines = early.chain(later);
        for (number, line) in (1..).zip(lines) {
            let line = line.into_diagnostic().wrap_err("cannot read the input")?;
            let (sender, text) = (client.timed_from_now(), line.text());
            let decided = (line.read < connected).then_some(line.read);
            let posted = match line.bytes.len() as u64 {
                0 => break,
                LINE_BYTES_MAX.. => Err(format!("the line is longer than {LINE_BYTES_MAX} bytes").into()),
                _ if text.is_empty() => continue,
                _ => Request::parse(text).and_then(|it| it.post(client, (&sender, decided), &self.terms)),
            };
            let response = posted.unwrap_or_else(|why| Box::pin(future::ready(Response::Error(why))));
            if window.push(Open { line: number, bytes: text.len(), response }).is_none() {
                break;
            }
        }
        Ok(())
    }
}

/// One line of the input. It is empty at the end.
struct Line {
    bytes: Vec<u8>,
    read: Instant,
}

impl Line {
    /// Drops the rest of a line that is too long.
    fn read(input: &mut impl BufRead) -> io::Result<Self> {
        let mut bytes = Vec::new();
        let kept = input.take(LINE_BYTES_MAX).read_until(b'\n', &mut bytes)? as u64;
        if kept == LINE_BYTES_MAX && !bytes.ends_with(b"\n") {
            input.skip_until(b'\n')?;
        }
        Ok(Self { bytes, read: Instant::now() })
    }

    fn text(&self) -> &[u8] {
        self.bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.bytes).trim_ascii()
    }
}

/// Reads the lines that come while the client connects, so that each has the time at which it came.
fn read_early_lines(is_connected: Arc<AtomicBool>) -> Receiver<io::Result<Line>> {
    let (read, early) = mpsc::channel();
    thread::spawn(move || {
        let (mut input, mut bytes) = (io::stdin().lock(), 0);
        while bytes < EARLY_BYTES_MAX && !is_connected.load(Ordering::Relaxed) {
            let line = Line::read(&mut input);
            let length = line.as_ref().map_or(0, |it| it.bytes.len());
            if read.send(line).is_err() || length == 0 {
                return;
            }
            bytes += length;
        }
    });
    early
}

#[derive(Default)]
struct Tally {
    sends: u64,
    failed: u64,
    /// Some were refused for their kind or their priority, which the shard does not tell apart.
    lacks_handler: bool,
}

/// Prints in the order of the input.
fn print_responses(client: &Client, open: Receiver<Open>, close: Sender<usize>) -> io::Result<Tally> {
    let (mut output, mut tally) = (Vec::new(), Tally::default());
    // Whole lines only, since replies are printed in between.
    let flush = |output: &mut Vec<u8>| io::stdout().write_all(output).map(|()| output.clear());
    loop {
        let next = match open.try_recv() {
            Err(TryRecvError::Empty) => flush(&mut output).map(|()| open.recv().ok())?,
            next => next.ok(),
        };
        let Some(Open { line, bytes, mut response }) = next else {
            return flush(&mut output).map(|()| tally);
        };
        let response = match block_on(poll_once(&mut response)) {
            Some(response) => response,
            None => flush(&mut output).map(|()| block_on(response))?,
        };
        _ = close.send(bytes);
        tally.sends += 1;
        tally.lacks_handler |= matches!(&response, Response::Reports(all)
            if all.iter().any(|it| it.failure() == Some(&Reason::NoHandler)));
        tally.failed += u64::from(!write_response(&mut output, client, line, response)?);
        if output.len() >= OUTPUT_BYTES {
            flush(&mut output)?;
        }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Entry<'a> {
    Answer(PlainCommand<'a>),
    Reply(PlainCommand<'a>),
    Error(String),
    #[serde(rename = "late_ms")]
    Late(f64),
    #[serde(rename = "not_braked")]
    NotBraked(Vec<&'a str>),
    #[serde(untagged)]
    Report(PlainReport<'a>),
}

fn write_entry(output: &mut Vec<u8>, line: u64, entry: Entry<'_>) -> io::Result<()> {
    #[derive(Serialize)]
    struct Numbered<'a> {
        line: u64,
        #[serde(flatten)]
        entry: Entry<'a>,
    }
    output.write_all(printable_json(&serde_json::to_string(&Numbered { line, entry })?).as_bytes())?;
    writeln!(output)
}

/// Returns whether the send succeeded.
fn write_response(output: &mut Vec<u8>, client: &Client, line: u64, response: Response) -> io::Result<bool> {
    let mut write = |entry: Entry<'_>| write_entry(output, line, entry);
    match response {
        Response::Reports(reports) => {
            for report in &reports {
                write(Entry::Report(PlainReport::new(report, client.directory())))?;
            }
            Ok(reports.iter().all(crate::Report::is_delivered))
        }
        Response::Stop(response, not_braked) => {
            let names = not_braked.iter().filter_map(|&to| client.directory().name(to));
            write(Entry::NotBraked(names.collect()))?;
            Ok(write_response(output, client, line, *response)? && not_braked.is_empty())
        }
        Response::Late(response, by) => {
            write_response(output, client, line, *response)?;
            write_entry(output, line, Entry::Late(by.as_secs_f64() * 1e3)).map(|()| false)
        }
        Response::Answer(answer) => match PlainCommand::new(&answer, client) {
            Ok(answer) => write(Entry::Answer(answer)).map(|()| true),
            Err(why) => write(Entry::Error(why.to_string())).map(|()| false),
        },
        Response::Error(why) => write(Entry::Error(why.to_string())).map(|()| false),
    }
}

fn print_replies(client: &Client) -> io::Result<()> {
    while let Ok(reply) = client.blocking_next_reply() {
        let entry =
            PlainCommand::new(&reply, client).map_or_else(|why| Entry::Error(why.to_string()), Entry::Reply);
        writeln!(io::stdout(), "{}", printable_json(&serde_json::to_string(&entry)?))
            .inspect_err(|_| client.take_no_replies())?;
    }
    Ok(())
}
