//! Only `leave` ends a gateway in good order. Every other end costs its machine a resume.

use std::{process::ExitCode, sync::mpsc, thread, time::Instant};

use futures_lite::future::{block_on, poll_once};
use tidegate::{Client, prelude::*};

use super::Site;

/// Runs as a gateway that ends in the way that `program` names.
pub(crate) fn gateway(program: &str) -> Option<ExitCode> {
    let ending = program.strip_prefix("gateway ")?;
    let connect = || Client::open("cluster.toml", "keys/gateway.key").unwrap();
    let client = connect();
    let mut hoist = client.attach(client.directory().endpoint("hoist/0").unwrap());
    hoist.blocking_next().unwrap();
    println!("attached");
    let (leaver, fail) = (hoist.leaver(), || panic!("the controller does not answer"));
    match ending {
        // The unwinding ends the reader, as it does the tasks of an executor that it drops.
        "panics beside its reader" => thread::scope(|scope| {
            let (_driver, orders) = mpsc::channel::<()>();
            scope.spawn(move || drop((orders.recv(), hoist)));
            fail()
        }),
        "outlives its driver" => _ = thread::spawn(fail).join(),
        "disconnects without its driver" => _ = (thread::spawn(fail).join(), client.disconnect()),
        "drops it before its driver panics" => _ = (drop(hoist), thread::spawn(fail).join()),
        "returns" => {}
        "returns an error" => return Some(ExitCode::FAILURE),
        "returns 143" => return Some(143.into()),
        "disconnects" => client.disconnect().unwrap(),
        "disconnects and exits" => {
            client.disconnect().unwrap();
            std::process::exit(2)
        }
        "drops it and is killed" => {
            drop((hoist, client));
            _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
        }
        "drops it and tries again" => _ = (drop(hoist), serve_briefly(&client)),
        "drops it and connects again" => _ = (drop((hoist, client)), serve_briefly(&connect())),
        "drops it and then leaves" => _ = (drop(hoist), leaver.leave()),
        "attaches again" => serve_briefly(&client),
        "leaves" => hoist.leave(),
        "leaves and tries again" => _ = (hoist.leave(), serve_briefly(&client)),
        "leaves and panics" => _ = (hoist.leave(), thread::spawn(fail).join()),
        "leaves and exits at once" => {
            hoist.leave();
            std::process::exit(2)
        }
        "leaves from another thread" => {
            thread::spawn(move || leaver.leave());
            while hoist.blocking_next().is_ok() {}
            std::process::exit(0)
        }
        _ => unreachable!("no gateway {ending}"),
    }
    Some(ExitCode::SUCCESS)
}

fn serve_briefly(client: &Client) {
    let hoist = client.attach(client.directory().endpoint("hoist/0").unwrap());
    hoist.blocking_attached().unwrap();
    hoist.leave();
    client.disconnect().unwrap();
}

fn is_stopped_after(endings: &[&str], patience: Duration) -> bool {
    let site = Site::of("looking-back");
    site.run("key issue gateway --endpoint hoist/0").unwrap();
    let (_up, client) = (site.up(), site.client("operator").unwrap());
    for ending in endings {
        let ended = site.command("").env(super::AS_BINARY, format!("gateway {ending}")).output().unwrap();
        assert_eq!(ended.stdout, b"attached\n", "{ended:?}");
    }
    is_successor_stopped(&client, patience)
}

/// Attaches to `hoist/0`, and says whether its crane is stopped within this time.
pub(crate) fn is_successor_stopped(client: &Client, patience: Duration) -> bool {
    let mut hoist = client.attach(client.directory().endpoint("hoist/0").unwrap());
    hoist.blocking_attached().unwrap();
    let began = Instant::now();
    while began.elapsed() < patience {
        _ = block_on(poll_once(hoist.next()));
        if !client.blocking_inspect("crane/0").unwrap().stops.is_empty() {
            return true;
        }
    }
    false
}

fn each_costs_a_resume(endings: &[&str]) {
    for ending in endings {
        assert!(is_stopped_after(&[ending], secs(30)), "after one that {ending}");
    }
}

pub(crate) fn a_panic_on_another_thread_than_the_attachments_costs_a_resume(_: &Site) {
    each_costs_a_resume(&[
        "panics beside its reader",
        "outlives its driver",
        "disconnects without its driver",
    ]);
}

pub(crate) fn no_exit_status_is_a_leave(_: &Site) {
    each_costs_a_resume(&["returns", "returns an error", "returns 143"]);
}

pub(crate) fn neither_a_disconnect_nor_a_new_attachment_is_a_leave(_: &Site) {
    each_costs_a_resume(&["disconnects", "disconnects and exits", "attaches again"]);
}

pub(crate) fn a_drop_is_a_crash_that_no_leave_undoes(_: &Site) {
    each_costs_a_resume(&[
        "drops it and is killed",
        "drops it and tries again",
        "drops it and connects again",
        "drops it before its driver panics",
        "drops it and then leaves",
    ]);
}

pub(crate) fn a_gateway_that_leaves_costs_no_resume_whatever_follows(_: &Site) {
    let endings = [
        "leaves",
        "leaves and tries again",
        "leaves and panics",
        "leaves and exits at once",
        "leaves from another thread",
    ];
    assert!(!is_stopped_after(&endings, secs(1)));
}
