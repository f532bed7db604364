//! A Rust gateway's failure costs a resume, whichever thread drops its attachment, and whenever.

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
    let fail = || panic!("the controller does not answer");
    match ending {
        // The unwinding ends the reader, as it does the tasks of an executor that it drops.
        "panics beside its reader" => thread::scope(|scope| {
            let (_driver, orders) = mpsc::channel::<()>();
            scope.spawn(move || drop((orders.recv(), hoist)));
            fail()
        }),
        "outlives its driver" => _ = thread::spawn(fail).join(),
        "disconnects without its driver" => _ = (thread::spawn(fail).join(), client.disconnect()),
        "leaves before its driver panics" => _ = (drop(hoist), thread::spawn(fail).join()),
        "returns an error" => return Some(ExitCode::FAILURE),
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
        "leaves and tries again" => _ = (hoist.leave(), serve_briefly(&client)),
        "obeys a signal" => return Some(143.into()),
        _ => {}
    }
    Some(ExitCode::SUCCESS)
}

fn serve_briefly(client: &Client) {
    client.attach(client.directory().endpoint("hoist/0").unwrap()).blocking_attached().unwrap();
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

pub(crate) fn a_panic_on_another_thread_than_the_attachments_costs_a_resume(_: &Site) {
    for ending in ["panics beside its reader", "outlives its driver", "disconnects without its driver"] {
        assert!(is_stopped_after(&[ending], secs(30)), "after one that {ending}");
    }
}

pub(crate) fn a_panic_takes_a_gateways_leave_back(_: &Site) {
    assert!(is_stopped_after(&["leaves before its driver panics"], secs(30)));
}

pub(crate) fn a_failed_exit_takes_a_gateways_leave_back(_: &Site) {
    for ending in ["returns an error", "disconnects and exits"] {
        assert!(is_stopped_after(&[ending], secs(30)), "after one that {ending}");
    }
}

pub(crate) fn a_drop_alone_is_no_leave(_: &Site) {
    let endings = ["drops it and is killed", "drops it and tries again", "drops it and connects again"];
    assert_eq!(endings.map(|ending| is_stopped_after(&[ending], secs(30))), [true; 3]);
}

pub(crate) fn a_gateway_that_ends_well_costs_no_resume(_: &Site) {
    assert!(!is_stopped_after(&["returns", "obeys a signal", "leaves and tries again"], secs(1)));
}
