//! `watch` stands for the program that reads its output, and is no sounder than that.

use std::{
    io::{BufRead, BufReader, PipeReader, PipeWriter, Read, Write, pipe},
    net::{Shutdown, TcpListener, TcpStream},
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::ExitStatusExt},
    },
    process::{Child, ExitStatus},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Pid, Signal, kill_process},
};
use tidegate::{Client, prelude::*};

use super::{Crane, Site, crashing::is_successor_stopped, eventually, lift, locked};

struct Watch(Child);

impl Watch {
    /// Returns once it has printed its first two lines.
    fn start(site: &Site, options: &str, reader: impl Read, writer: impl Into<OwnedFd>) -> Self {
        let line = format!("watch --as hoist/0 --key keys/operator.key{options}");
        let watch = Self(site.command(&line).stdout(writer.into()).spawn().unwrap());
        assert!(BufReader::new(reader).lines().any(|line| line.unwrap().contains("go_safe")));
        watch
    }

    fn end_by(mut self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        assert_eq!(self.status().signal(), Some(signal.as_raw()));
    }

    fn status(&mut self) -> ExitStatus {
        eventually(|| self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// The reader's end of each kind of output, and the writer's.
fn outputs() -> [(Box<dyn Read>, OwnedFd); 3] {
    let (piped, unix) = (pipe().unwrap(), UnixStream::pair().unwrap());
    // As systemd does for the journal.
    unix.1.shutdown(Shutdown::Read).unwrap();
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let tcp = TcpStream::connect(server.local_addr().unwrap()).unwrap();
    [
        (Box::new(piped.0), piped.1.into()),
        (Box::new(unix.0), unix.1.into()),
        (Box::new(server.accept().unwrap().0), tcp.into()),
    ]
}

fn fill(mut pipe: PipeWriter) {
    while poll(&mut [PollFd::new(&pipe, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1) {
        pipe.write_all(&[b'\n'; 4096]).unwrap();
    }
}

pub(crate) fn watch_fails_as_soon_as_its_reader_has_gone(_: &Site) {
    for (mut reader, writer) in outputs() {
        let site = Site::of("looking-back");
        let _up = site.up();
        let mut watch = Watch::start(&site, "", &mut reader, writer);
        drop(reader);
        assert_eq!(watch.status().code(), Some(1));
        assert!(is_successor_stopped(&site.client("operator").unwrap(), secs(30)));
    }
}

pub(crate) fn so_it_does_while_it_waits_to_attach(site: &Site) {
    let (_alone, (reader, writer)) = (site.node(0), pipe().unwrap());
    eventually(|| site.client("operator").is_ok());
    let mut watch =
        Watch(site.command("watch --as hoist/0 --key keys/operator.key").stdout(writer).spawn().unwrap());
    // It must fail whenever the reader ends. This makes it likely that it has connected by then.
    std::thread::sleep(secs(3));
    drop(reader);
    assert_eq!(watch.status().code(), Some(1));
}

pub(crate) fn a_cursor_passes_no_line_that_its_reader_has_not_read(site: &Site) {
    let _up = site.up();
    site.run("send crane/0 stop --priority safety --within 20s").unwrap();
    let (piped, unix) = (pipe().unwrap(), UnixStream::pair().unwrap());
    for (reader, writer) in [(OwnedFd::from(piped.0), OwnedFd::from(piped.1)), (unix.0.into(), unix.1.into())]
    {
        let mut follower =
            Watch(site.command("history --follow --cursor cursor").stdout(writer).spawn().unwrap());
        poll(&mut [PollFd::new(&reader, PollFlags::IN)], None).unwrap();
        // Time to save a cursor that it must not save.
        std::thread::sleep(secs(1));
        drop(reader);
        site.run("send crane/1 stop --priority safety --within 20s").unwrap();
        assert_eq!(follower.status().code(), Some(1));
        assert!(site.run("history --cursor cursor").unwrap().contains("crane/0"));
        std::fs::remove_file(site.path("cursor")).unwrap();
    }
}

pub(crate) fn watch_calls_no_stop_braked_that_it_could_not_print(_: &Site) {
    let site = Site::of("looking-back");
    let (_up, (mut reader, writer)) = (site.up(), pipe().unwrap());
    let _watch = Watch::start(&site, "", &mut reader, writer.try_clone().unwrap());
    fill(writer);
    assert_not_braked(&site);
}

pub(crate) fn nor_one_that_lies_unread(_: &Site) {
    // Over TCP it can only know that the reader's host has the line.
    for (mut reader, writer) in outputs().into_iter().take(2) {
        let site = Site::of("looking-back");
        let _up = site.up();
        let _watch = Watch::start(&site, "", &mut reader, writer);
        assert_not_braked(&site);
        let mut lines = BufReader::new(reader).lines();
        assert!(lines.any(|line| line.unwrap().contains(r#""event":"trip""#)));
        std::thread::scope(|scope| {
            let stop = "send crane/0 stop --priority safety --within 20s --braked";
            let sent = scope.spawn(|| site.command(stop).output().unwrap().status);
            assert!(lines.any(|line| line.unwrap().contains(r#""event":"trip""#)));
            assert!(sent.join().unwrap().success());
        });
    }
}

fn assert_not_braked(site: &Site) {
    let sent = site.command("send crane/0 stop --priority safety --within 2s --braked").output().unwrap();
    let said = String::from_utf8(sent.stdout).unwrap();
    assert!(said.contains(r#""not_braked":["crane/0"]"#), "{said}");
    eventually(|| is_hung(site));
}

fn is_hung(site: &Site) -> bool {
    String::from_utf8(site.command("status").output().unwrap().stdout).unwrap().contains("hung")
}

/// Has `crane/0` send so many commands. A slow machine may lose some.
fn order_lifts(client: &Client, count: usize) {
    let crane: Addr<Crane> = client.directory().find("crane/0").unwrap();
    for _ in 0..count {
        client.send(crane, &locked("A"), Terms::control(secs(1))).unwrap();
        client.send(crane, &lift("A"), Terms::control(secs(1))).unwrap().blocking_outcome();
    }
}

fn has_line(reader: &PipeReader) -> bool {
    poll(&mut [PollFd::new(reader, PollFlags::IN)], Some(&Timespec { tv_sec: 1, tv_nsec: 0 })) == Ok(1)
}

pub(crate) fn watch_prints_a_command_while_the_last_is_unread(site: &Site) {
    let (_up, (mut reader, writer)) = (site.up(), pipe().unwrap());
    let (_watch, client) = (Watch::start(site, "", &mut reader, writer), site.client("operator").unwrap());
    eventually(|| {
        order_lifts(&client, 4);
        let mut cycle = [0; 1 << 16];
        let length = if has_line(&reader) { reader.read(&mut cycle).unwrap() } else { 0 };
        String::from_utf8_lossy(&cycle[..length]).matches(r#""kind":"lift""#).count() >= 3
    });
}

pub(crate) fn watch_is_hung_while_any_line_stays_unread(site: &Site) {
    let (_up, client) = (site.up(), site.client("operator").unwrap());
    for (options, lifts) in [("", 1), (" --silence-after 3s", 0)] {
        let (mut reader, writer) = pipe().unwrap();
        let watch = Watch::start(site, options, &mut reader, writer);
        eventually(|| {
            order_lifts(&client, lifts);
            has_line(&reader)
        });
        eventually(|| is_hung(site));
        std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
        eventually(|| !is_hung(site));
        watch.end_by(Signal::TERM);
    }
}

pub(crate) fn watch_leaves_after_its_count_and_at_a_signal(_: &Site) {
    let site = Site::of("looking-back");
    let _up = site.up();
    for signal in [Signal::TERM, Signal::INT] {
        for (mut reader, writer) in outputs() {
            Watch::start(&site, "", &mut reader, writer).end_by(signal);
        }
    }
    let (mut reader, writer) = pipe().unwrap();
    let mut watch = Watch::start(&site, " --count 1", &mut reader, writer);
    site.run("send crane/0 stop --priority safety --within 20s").unwrap();
    // The reader ends with the last line, as `head` does.
    assert!(BufReader::new(reader).lines().any(|line| line.unwrap().contains(r#""event":"command""#)));
    assert!(watch.status().success());
    let history = site.run("history").unwrap();
    assert_eq!(history.matches("left hoist/0").count(), 7, "{history}");
    assert!(!history.contains("crashed"), "{history}");
    site.run("send crane/0 resume --priority safety --within 20s").unwrap();
    assert!(!is_successor_stopped(&site.client("operator").unwrap(), secs(1)));
}

pub(crate) fn watch_does_not_leave_while_its_reader_is_behind(_: &Site) {
    let site = Site::of("looking-back");
    let (_up, (mut reader, writer)) = (site.up(), pipe().unwrap());
    let watch = Watch::start(&site, "", &mut reader, writer.try_clone().unwrap());
    fill(writer);
    watch.end_by(Signal::TERM);
    assert!(is_successor_stopped(&site.client("operator").unwrap(), secs(30)));
}
