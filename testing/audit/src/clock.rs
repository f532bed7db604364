//! The audit's own time. Nothing here comes from the runtime.

use crate::record::{Event, record};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::ops::{Add, Sub};
use std::sync::LazyLock;
use std::thread::{sleep, spawn};
use std::time::Duration;

pub(crate) const MS: i64 = 1_000_000;
pub(crate) const SECOND: i64 = 1_000 * MS;

/// The variable that holds the host's number. Each host has its own clock, even if it was cloned from another.
pub(crate) const HOST: &str = "AUDIT_HOST";

/// A reading of one machine's monotonic clock.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub clock: u32,
    pub ns: i64,
}

/// Milliseconds, and a short name for the clock.
impl std::fmt::Debug for Stamp {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{:.3}@{:x}", self.ns as f64 / MS as f64, self.clock & 0xfff)
    }
}

impl Add<i64> for Stamp {
    type Output = Stamp;
    fn add(self, ns: i64) -> Stamp {
        Stamp { ns: self.ns + ns, ..self }
    }
}

impl Sub<i64> for Stamp {
    type Output = Stamp;
    fn sub(self, ns: i64) -> Stamp {
        self + -ns
    }
}

static ORIGIN: LazyLock<Stamp> = LazyLock::new(|| {
    let host: u32 = std::env::var(HOST).map_or(0, |number| number.parse().expect("AUDIT_HOST is a number"));
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").expect("Linux has a boot id");
    let boot = u32::from_str_radix(&boot[..7], 16).expect("a boot id is hexadecimal");
    // Hosts on one machine get different readings too, so that a judge that mixed them up would show it.
    Stamp { clock: boot + host, ns: i64::from(host) * 7_777 * MS }
});

pub(crate) fn now() -> Stamp {
    let time = clock_gettime(ClockId::Monotonic);
    *ORIGIN + time.tv_sec * SECOND + time.tv_nsec
}

pub(crate) fn duration(ns: i64) -> Duration {
    Duration::from_nanos(ns.max(0) as u64)
}

/// Tells the other hosts this clock's readings, and records theirs. A reading is taken before it is
/// heard, which is all that the judge needs to bound one clock by another.
pub(crate) fn exchange_beacons(own: SocketAddr, peers: Vec<SocketAddr>) -> std::io::Result<()> {
    let socket = UdpSocket::bind(own)?;
    let (out, known) = (socket.try_clone()?, peers.clone());
    spawn(move || {
        loop {
            for peer in &peers {
                let reading = postcard::to_stdvec(&now()).expect("a stamp encodes");
                // A beacon that is lost only widens the bounds.
                let _ = out.send_to(&reading, peer);
            }
            sleep(Duration::from_millis(100));
        }
    });
    spawn(move || {
        let mut quickest: HashMap<u32, (Stamp, Stamp)> = HashMap::new();
        let (mut buffer, mut recorded) = ([0; 32], now());
        loop {
            let Ok((length, from)) = socket.recv_from(&mut buffer) else { continue };
            let heard = now();
            let Ok(sent) = postcard::from_bytes::<Stamp>(&buffer[..length]) else { continue };
            if !known.contains(&from) {
                continue;
            }
            let best = quickest.entry(sent.clock).or_insert((sent, heard));
            if heard.ns - sent.ns < best.1.ns - best.0.ns {
                *best = (sent, heard);
            }
            if heard.ns - recorded.ns > SECOND {
                recorded = heard;
                quickest.drain().for_each(|(_, (sent, heard))| record(&Event::Beacon { sent, heard }));
            }
        }
    });
    Ok(())
}
