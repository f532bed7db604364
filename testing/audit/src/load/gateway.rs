//! A machine's gateway, which writes down all that it is told. Some hoists change hands again and again.

use super::{QUIET, sleep};
use crate::actors::number;
use crate::clock::{MS, Stamp, duration, now};
use crate::order::{Actuate, Party};
use crate::record::{Event, Sign, record};
use crate::site::changes_hands;
use futures_lite::future::or;
use tidegate::{Address, Client, Command, Signal};

/// Stands for a hoist as long as the load runs. One that changes hands is given up now and then until
/// `calm`, and taken back whenever it is lost.
pub(super) async fn keep(client: &Client, hoist: u32, calm: Stamp) {
    loop {
        let stay = fastrand::i64(200..12_000) * MS;
        let leaves = changes_hands(hoist) && now().ns + stay < calm.ns;
        serve(client, hoist, leaves.then_some(stay)).await;
        if !changes_hands(hoist) {
            return record(&Event::Crashed { what: format!("the gateway of hoist/{hoist} was detached") });
        }
        sleep(fastrand::i64(0..400 * MS)).await;
    }
}

/// One attachment, until it is detached or has stayed this long.
pub(super) async fn serve(client: &Client, hoist: u32, stay: Option<i64>) {
    let directory = client.directory();
    let endpoint = directory.endpoint(&format!("hoist/{hoist}")).expect("each winch has a hoist");
    let (hoist, attachment) = (Party::Hoist(hoist), fastrand::u32(..));
    let note = |since, at, sign| record(&Event::Signalled { hoist, attachment, since, at, sign });
    let order = |command: &Command| command.message::<Actuate>().expect("hoists get nothing else").order;
    note(now(), now(), Sign::Attaching);
    let mut signals = client.attach(endpoint).silence_after(duration(QUIET));
    let listen = async {
        let mut awaits_silence = false;
        loop {
            let since = now();
            let Ok(signal) = signals.next().await else { return Sign::Detached };
            let at = now();
            if std::mem::take(&mut awaits_silence) && at.ns - since.ns > QUIET / 2 {
                record(&Event::Waited { from: since, to: at });
            }
            let sign = match signal {
                Signal::Command(command) => {
                    awaits_silence = true;
                    let left = client.time_left(&command).map(|left| left.as_nanos() as i64);
                    Sign::Command { order: order(&command), left }
                }
                Signal::Trip(trip) => Sign::Trip {
                    sender: number(trip.from),
                    actor: matches!(trip.from, Address::Actor(_)).then(|| Party::at(trip.from, directory)),
                    ticket: trip.ticket.0,
                    age: trip.age.map(|age| age.as_nanos() as i64),
                },
                Signal::GoSafe(safe) => {
                    Sign::GoSafe { first: safe.is_first(), stands_for: safe.stands_for().map(order) }
                }
                _ => continue,
            };
            note(since, at, sign);
            if fastrand::u8(..30) == 0 {
                // A slow gateway lets commands expire in its queue.
                sleep(fastrand::i64(0..500 * MS)).await;
            }
        }
    };
    let leave = async {
        match stay {
            Some(stay) => sleep(stay).await,
            None => std::future::pending().await,
        }
        Sign::Leaving
    };
    let end = or(listen, leave).await;
    note(now(), now(), end);
    signals.leave();
}
