//! The random load. A mix is a list of the names in [`draw`].

use fastrand::Rng;
use tidegate::Priority::{Bulk, Control, Normal, Safety};

use crate::evidence::{Order, fresh_id};

pub const ACCOUNTS: usize = 48;
pub const CRANES: usize = 12;

/// The next sends, each with the name of its sender. A name that comes twice in `mix` is drawn twice as often.
pub fn draw(rng: &mut Rng, mix: &str) -> Vec<(String, Order)> {
    let names: Vec<_> = mix.split(',').collect();
    let (hot, lane, key) = (format!("account/{}", zipf(rng, ACCOUNTS)), rng.usize(..4), fresh_id());
    let (crane, other) = (format!("crane/{}", zipf(rng, CRANES)), format!("crane/{}", rng.usize(..CRANES)));
    let priority = [Control, Normal, Bulk][rng.usize(..3)];
    let one = |kind: &str, to: &String, priority, within| {
        Order::new("one", kind, vec![to.clone()], priority, within)
    };
    let relayed =
        |by: &String, then| vec![("relay".to_string(), Order { then, ..one("op", by, Control, 200) })];
    let direct = |name: &str, order| vec![(format!("{name}{lane}"), order)];
    let ruled = |kind: &str, to, key, release| {
        (format!("{kind}{lane}"), Order { key, release, ..one(kind, to, Control, release + 100) })
    };
    let roll = rng.u32(..100);
    match names[rng.usize(..names.len())] {
        "basic" => basic(rng),
        // Keys 0 to 3 are replaced and cancelled, and 4 and 5 belong to safety timers.
        "timers" => {
            let (to, safety) = if roll < 50 { (&hot, false) } else { (&crane, roll >= 75) };
            let how = if rng.u8(..4) == 0 { "cancel" } else { "timer" };
            let mut timer = Order::new(how, if safety { "buzz" } else { "op" }, vec![to.clone()], Normal, 0);
            timer.key = if safety { rng.u64(4..6) } else { rng.u64(..4) };
            timer.release = 1 << rng.u8(..10);
            timer.within = [0, 0, 5, 30][rng.usize(..4)];
            timer.fails = (rng.u8(..8) == 0 && !safety).into();
            if safety && rng.u8(..30) == 0 {
                timer.then = vec![one("stop", &other, Safety, 20)];
            } else if !safety && rng.bool() {
                timer.then = vec![one("op", &hot, priority, 150)];
            }
            if safety && rng.bool() {
                return direct("ping", Order { then: vec![timer], ..one("ping", to, Safety, 50) });
            }
            relayed(to, vec![timer])
        }
        "failures" => {
            let ghost = one("op", &hot, priority, 150);
            let (how, size) = [("one", 1), ("atomic", 3), ("ordered", 3), ("atomic", 20)][rng.usize(..7) / 2];
            let mut to: Vec<_> = (0..42).map(|n| format!("account/{n}")).collect();
            rng.shuffle(&mut to);
            let order = Order::new(how, "op", to[..size].to_vec(), priority, 300);
            let fails = if roll < 50 { rng.usize(1..=size) } else { 0 };
            let order = Order { key: 7, fails, then: vec![ghost], ..order };
            match roll % 10 {
                0 => relayed(&hot, vec![Order::new("command", "op", vec!["hoist/0".into()], Control, 100)]),
                1..4 => relayed(&hot, vec![order]),
                4..8 => direct("plain", order),
                _ => vec![],
            }
        }
        "asks" if roll < 20 => {
            direct("plain", Order { key: rng.u64(..40), ..one("spawn", &hot, priority, 200) })
        }
        "asks" => {
            let ask = Order::new("ask", "ask", vec![other], priority, [6, 20, 100, 1000][rng.usize(..4)]);
            relayed(
                if roll < 60 { &hot } else { &crane },
                vec![Order { fails: roll.is_multiple_of(10).into(), ..ask }],
            )
        }
        // `patient` has no groups, which would keep its sender from vouching for it after a blackout.
        name @ ("far" | "patient") => {
            let within = [70_000, 600_000, 3_600_000, 86_000_000][rng.usize(..4)];
            let mut order =
                Order { release: rng.u64(..2) * rng.u64(..1500), ..one("op", &hot, priority, within) };
            if roll.is_multiple_of(5) && name == "far" {
                (order.how, order.key) = ("atomic".into(), 3);
                order.to.push(other);
            }
            if roll < 50 {
                relayed(&format!("account/{}", 30 + lane), vec![order])
            } else {
                direct("far", order)
            }
        }
        "large" if roll < 6 => {
            let (to, bytes) = (format!("account/{}", rng.usize(42..48)), 16 << rng.u8(8..18));
            let order = match roll {
                0..2 => Order { key: bytes as u64, ..one("large", &to, priority, 2000) },
                2 => Order { key: bytes as u64 / 8, ..one("swell", &to, priority, 2000) },
                3 => Order { size: bytes, ..one("large", &to, priority, 2000) },
                4 => Order { size: bytes / 8, ..one("op", &to, priority, 1000) },
                _ => {
                    let pair = vec![to.clone(), format!("account/{}", rng.usize(..42))];
                    let (key, size) = (bytes as u64 / 16, bytes / 16);
                    Order { key, size, ..Order::new("atomic", "swell", pair, priority, 2000) }
                }
            };
            let order = Order { then: vec![one("op", &hot, Control, [20, 150][rng.usize(..2)])], ..order };
            if rng.u8(..3) == 0 {
                relayed(&format!("account/{}", 36 + lane), vec![order])
            } else {
                direct("large", order)
            }
        }
        "slow" if roll < 2 => {
            let (to, then) = (format!("account/{}", rng.usize(24..30)), vec![one("op", &hot, Control, 150)]);
            let slow = Order { key: rng.u64(3..60), then, ..one("slow", &to, priority, 1000) };
            if roll == 0 {
                direct("slow", slow)
            } else {
                relayed(&to, vec![Order { how: "timer".into(), within: 0, release: 50, ..slow }])
            }
        }
        "rules" => match roll {
            0..10 => vec![
                ruled("grant", &crane, lane as u64, 0),
                ruled("use", &other, lane as u64, rng.u64(..170)),
            ],
            10..15 => {
                let (hoist, mut uses) =
                    (vec![other.replace("crane", "hoist")], ruled("use", &other, lane as u64, 0));
                uses.1.then =
                    vec![Order { release: 120, ..Order::new("command", "op", hoist, Control, 300) }];
                vec![
                    ruled("grant", &crane, lane as u64, 0),
                    uses,
                    ruled("revoke", &crane, lane as u64, rng.u64(10..50)),
                ]
            }
            15..20 => vec![ruled("revoke", &other, lane as u64, 0)],
            20..45 => vec![
                ruled("arm", &crane, lane as u64, rng.u64(..60)),
                ruled("fire", &crane, lane as u64, rng.u64(..130)),
            ],
            45..52 => direct("disarm", Order { key: lane as u64, ..one("disarm", &crane, Safety, 20) }),
            52..55 => vec![ruled("cycle", &crane, 0, 0)],
            55..70 => vec![ruled("slot", &crane, 0, 0)],
            70..75 => vec![ruled("clearance", &crane, 0, 0)],
            75..90 => vec![ruled("roam", &crane, 0, 0)],
            90..95 => vec![ruled("horn", &other, lane as u64, 0)],
            _ => relayed(
                &crane,
                vec![Order {
                    how: "timer".into(),
                    within: 0,
                    release: 30,
                    key: key % (1 << 30) + 100,
                    ..one("pulse", &crane, Control, 0)
                }],
            ),
        },
        // Many lifts, most of them at the very end of their confirmation's life.
        "lifts" => {
            let (lane, release) =
                (rng.usize(..64), if roll < 30 { rng.u64(..140) } else { rng.u64(143..152) });
            let pair = [ruled("locked", &other, key, 0), ruled("lift", &other, key, release)];
            pair.map(|(_, order)| (format!("{}{lane}", order.kind), order)).into()
        }
        // Single-use permits that share a key. Each ride moves the hoist, and some pass their limit on to an actor.
        "tokens" if roll < 30 => {
            let (to, key) = (format!("crane/{}", rng.usize(..3)), rng.u64(..2));
            let mut ride = ruled("ride", &to, key, rng.u64(..140));
            ride.1.then = vec![Order::new("command", "op", vec!["own".into()], Control, 1000)];
            let (release, back) = (rng.u64(..2) * rng.u64(..150), rng.u64(..2) * 30);
            let onward = Order { limited: true, release, back, ..one("op", &hot, priority, 1000) };
            ride.1.then.push(if rng.bool() {
                onward
            } else {
                Order { how: "atomic".into(), to: vec![hot, other], ..onward }
            });
            vec![ruled("token", &to, key, 0), ride]
        }
        // An interlock that safety messages close and open, beside turns that are long enough to span both.
        "blinks" => {
            let to = format!("crane/{}", 10 + lane % 2);
            let then = vec![Order::new("command", "op", vec!["own".into()], Control, 1000)];
            match roll {
                0..3 => {
                    direct("haul", Order { spend: rng.u64(..40), then, ..one("haul", &to, Control, 500) })
                }
                3..13 => ["halt", "go"].map(|kind| ("blink".to_string(), one(kind, &to, Safety, 50))).into(),
                _ => vec![],
            }
        }
        "restarts" => restarts(rng),
        // Long and endless timers, stops that set timers which groups cancel, and questions with odd terms.
        "edges" => {
            let timer = |kind, key, release, within| Order {
                key,
                release,
                ..Order::new("timer", kind, vec!["own".into()], Normal, within)
            };
            let fresh = 1000 + key % (1 << 30);
            match roll {
                0..10 => relayed(&crane, vec![timer("buzz", fresh, rng.u64(500..2000), 0)]),
                10..25 => relayed(&hot, vec![timer("op", fresh, rng.u64(500..2000), [10, 50][lane % 2])]),
                25..30 => {
                    let far = [u64::MAX, i64::MAX as u64 / 1_000_000, 1 << 42, 86_400_000][lane];
                    relayed(
                        &crane,
                        vec![timer(
                            ["op", "buzz", "pulse"][rng.usize(..3)],
                            20 + rng.u64(..3),
                            far,
                            rng.u64(..2) * far,
                        )],
                    )
                }
                // The ping comes during the haul, which has not seen it.
                30..33 => {
                    let cancel = Order { how: "cancel".into(), ..timer("buzz", fresh, 0, 0) };
                    let ping =
                        Order { then: vec![timer("buzz", fresh, 100, 0)], ..one("ping", &other, Safety, 50) };
                    let haul = Order { then: vec![cancel], spend: 30, ..one("haul", &other, Control, 200) };
                    [
                        direct("haul", haul),
                        direct(
                            "edge",
                            Order { then: vec![ping], release: 20, ..one("op", &hot, Control, 40) },
                        ),
                    ]
                    .concat()
                }
                45..70 => {
                    let (release, back) = (rng.u64(..2) * 40, rng.u64(..2) * 30);
                    relayed(
                        &hot,
                        vec![Order { release, back, ..Order::new("ask", "ask", vec![other], priority, 100) }],
                    )
                }
                _ => vec![],
            }
        }
        // Payments within a few actors, so that groups compete.
        "money" => {
            let mut to: Vec<_> =
                (0..24).map(|n| format!("account/{n}")).chain((0..6).map(|n| format!("crane/{n}"))).collect();
            rng.shuffle(&mut to);
            to.truncate([2, 2, 3, 3, 5, 8, 16, 27][rng.usize(..8)]);
            let (how, within) = (if roll < 75 { "atomic" } else { "ordered" }, [30, 100, 300, 1500][lane]);
            let order = Order { key: rng.u64(1..1000), ..Order::new(how, "op", to, priority, within) };
            if rng.bool() {
                relayed(&hot, vec![order])
            } else {
                vec![(format!("payer{}", rng.u8(..16)), order)]
            }
        }
        // Turns of every sort do all that a turn can do.
        "tangle" => {
            let mut then = deeds(rng, 2);
            let (accounts, cranes) =
                ((0..24).map(|n| format!("account/{n}")), (0..CRANES).map(|n| format!("crane/{n}")));
            let (kind, mut to, size, key): (_, Vec<_>, _, _) = match roll {
                0..3 => ("spawn", accounts.collect(), [2, 16][lane % 2], 9),
                3..5 => ("cross", cranes.collect(), rng.usize(2..4), 0),
                5..20 => (["drive", "pulse", "beat", "roam"][lane], cranes.collect(), rng.usize(2..5), 9),
                20..26 => ("op", accounts.chain(cranes).collect(), rng.usize(16..24), 9),
                26..32 => ("swell", accounts.collect(), rng.usize(1..4), [16, 12_000, 48_000, 48_000][lane]),
                32..44 => (["drive", "pulse", "horn", "beat"][lane], cranes.collect(), 1, 0),
                44..54 => ("op", accounts.chain(cranes).collect(), 1, 0),
                54..60 => {
                    let key = fresh_id();
                    let mut pair = vec![ruled("tandem", &crane, key, 0), ruled("tandem", &other, key, 0)];
                    pair.iter_mut().for_each(|(_, order)| order.then = then.clone());
                    return pair;
                }
                60..68 => {
                    then.retain(|deed| {
                        ["buzz", "stop", "resume"].contains(&&*deed.kind)
                            || !["timer", "cancel", "ask"].contains(&&*deed.how)
                    });
                    return direct("ping", Order { then, ..one("ping", &crane, Safety, 50) });
                }
                _ => ("op", accounts.chain(cranes).collect(), rng.usize(2..5), 9),
            };
            if rng.u8(..150) == 0 {
                let timer = |n: u64| Order {
                    key: 200 + n,
                    release: 1 + n / 4,
                    ..Order::new("timer", "op", vec!["own".into()], Normal, 0)
                };
                (then, to) = (
                    then.into_iter().chain((0..520).map(timer)).collect(),
                    to.into_iter().take(size.min(3)).collect(),
                );
            }
            rng.shuffle(&mut to);
            to.truncate(size);
            let how = if size == 1 {
                "one"
            } else if size < 16 && rng.bool() {
                "ordered"
            } else {
                "atomic"
            };
            let (fails, release) = ((rng.u8(..12) == 0 && kind == "op").into(), rng.u64(..3) / 2 * 20);
            let order = Order {
                key,
                then,
                fails,
                release,
                ..Order::new(how, kind, to, priority, [60, 200, 600][rng.usize(..3)])
            };
            if rng.bool() {
                relayed(&hot, vec![order])
            } else {
                vec![(format!("payer{}", rng.u8(..16)), order)]
            }
        }
        "brakes" => {
            let (all, zone): (Vec<_>, _) =
                ((0..CRANES).map(|n| format!("crane/{n}")).collect(), ["east", "west"][lane % 2]);
            let kind = if rng.u8(..3) == 0 { "stop" } else { "resume" };
            match roll {
                0..12 => direct("button", one(kind, &crane, Safety, [3, 20, 20, 100][lane])),
                12..14 => relayed(&hot, vec![one(kind, &crane, Safety, 20)]),
                14 if rng.u8(..4) == 0 => direct(
                    "zone-stop",
                    Order::new(zone, if rng.bool() { "stop" } else { "resume" }, all, Safety, 50),
                ),
                // A zone's stop, and a resume that every handler rejects.
                14 if rng.u8(..4) == 0 => {
                    let word = |kind, fails| {
                        (
                            "zone-stop".to_string(),
                            Order { fails, ..Order::new(zone, kind, all.clone(), Safety, 50) },
                        )
                    };
                    let later = Order {
                        release: 30,
                        then: vec![word("resume", 1).1],
                        ..one("op", &hot, Control, 200)
                    };
                    vec![word("stop", 0), ("edge".into(), later)]
                }
                15 => vec![ruled("cross", &other, 0, 0)],
                16..50 => vec![ruled("drive", &crane, 0, 0)],
                50..80 => relayed(
                    &crane,
                    vec![Order::new("command", "op", vec![crane.replace("crane", "hoist")], priority, 300)],
                ),
                // A crane's body and its latch both write to one account.
                80..90 => {
                    let release = [0, 0, 5, 40][lane];
                    let (slow, quick) =
                        (Order { release, ..one("op", &hot, priority, 400) }, one("op", &hot, Control, 100));
                    let ping = Order { then: vec![quick], ..one("ping", &crane, Safety, 50) };
                    let sender = ["relay", "ping"][rng.usize(..2)];
                    [relayed(&crane, vec![slow]), vec![(sender.into(), ping)]].concat()
                }
                _ => vec![],
            }
        }
        _ => vec![],
    }
}

/// Closings, and every way in which an opening can be under way at one. Closings are rare, so that a blackout
/// often falls between one and a timer that is older.
fn restarts(rng: &mut Rng) -> Vec<(String, Order)> {
    let (crane, sender) = (format!("crane/{}", rng.usize(..CRANES)), format!("restart{}", rng.u8(..32)));
    let (closer, opener, mover) =
        [("stop", "resume", "drive"), ("halt", "go", "haul"), ("bar", "clear", "creep")][rng.usize(..3)];
    let (key, wait, is_safety) = (rng.u64(100..1000), 10 << rng.u8(..9), closer != "bar");
    let priority = if is_safety { Safety } else { Control };
    let one = |kind, priority, within| Order::new("one", kind, vec![crane.clone()], priority, within);
    let timer =
        |kind| Order { key, release: wait, ..Order::new("timer", kind, vec!["own".into()], Normal, 0) };
    let turn_that = |deed| Order { then: vec![deed], ..one("op", Control, 200) };
    let order = match rng.u8(..100) {
        0..4 => one(closer, priority, 200),
        4..6 => Order { then: vec![timer(opener)], ..one(closer, priority, 200) },
        6..8 => turn_that(timer(closer)),
        8..12 => turn_that(timer(opener)),
        12 if is_safety => Order { then: vec![timer(opener)], ..one("ping", Safety, 200) },
        12 => Order {
            how: "atomic".into(),
            to: vec![crane.clone(), "account/2".into()],
            ..turn_that(timer(opener))
        },
        13..15 => one("watch", Control, 200),
        // A safety message cannot be held, but it can wait through a fault.
        15..20 => {
            let held = Order { release: wait * u64::from(!is_safety), ..one(opener, priority, 3000) };
            if rng.bool() { held } else { Order { to: vec!["account/3".into()], ..turn_that(held) } }
        }
        _ => return vec![(mover.into(), one(mover, Control, 150))],
    };
    vec![(sender, order)]
}

/// What one turn is to do. Its timers may do more, down to this depth.
fn deeds(rng: &mut Rng, depth: u8) -> Vec<Order> {
    let (key, count) = (rng.u64(..4), if depth == 0 { 0 } else { rng.u8(1..=2 * depth) });
    let deed = |_| {
        let (hot, crane) =
            (format!("account/{}", zipf(rng, ACCOUNTS)), format!("crane/{}", rng.usize(..CRANES)));
        let priority = [Control, Normal, Bulk][rng.usize(..3)];
        let to = |how, kind, to: &str, within| Order::new(how, kind, vec![to.into()], priority, within);
        let release = [0, 0, 0, 30][rng.usize(..4)];
        match rng.u8(..16) {
            0..2 => {
                let (within, then) = (
                    [0, 0, 30][rng.usize(..3)],
                    if rng.u8(..3) == 0 { deeds(rng, depth - 1) } else { vec![] },
                );
                Order {
                    key,
                    release: 1 << rng.u8(..8),
                    then,
                    fails: (rng.u8(..10) == 0).into(),
                    ..to("timer", "op", "own", within)
                }
            }
            2 => Order { key: rng.u64(..4), ..to("cancel", "op", "own", 0) },
            3 => Order { key: rng.u64(4..6), release: 1 << rng.u8(..8), ..to("timer", "buzz", "own", 0) },
            4..6 => Order { release, ..to("command", "op", "own", 300) },
            6 => Order { release, ..to("ask", "ask", &crane, 300) },
            7 if rng.u8(..10) == 0 => Order { priority: Safety, ..to("one", "stop", &crane, 100) },
            7 => Order { release, ..to("one", "op", "own", 300) },
            8 => Order { key: 5, ..Order::new("atomic", "op", vec![hot, crane], priority, 600) },
            9 => Order { size: [0, 0, 20_000, 48_000][rng.usize(..4)], ..to("one", "op", "account/1", 600) },
            10 => Order { back: rng.u64(..60), release, ..to("one", "op", "account/1", 70) },
            11 | 12 => {
                let (key, kind) = [
                    (6, "horn"),
                    (7, "drive"),
                    (8, "pulse"),
                    (9, "resume"),
                    (10, "stop"),
                    (11, "beat"),
                    (12, "roam"),
                ][rng.usize(..7)];
                Order { key, release: 1 << rng.u8(..9), ..to("timer", kind, "own", 0) }
            }
            13 if rng.u8(..4) == 0 => {
                let (zone, all) =
                    (["east", "west"][rng.usize(..2)], (0..CRANES).map(|n| format!("crane/{n}")).collect());
                let (kind, priority) = if rng.u8(..12) == 0 {
                    (["stop", "resume"][rng.usize(..2)], Safety)
                } else {
                    ("op", priority)
                };
                Order::new(zone, kind, all, priority, 200)
            }
            _ => Order { release, ..to("one", "op", "account/1", [20, 300][rng.usize(..2)]) },
        }
    };
    (0..count).map(deed).collect()
}

/// Zipf with exponent 1: the first of `n` is the hottest.
fn zipf(rng: &mut Rng, n: usize) -> usize {
    (((n + 1) as f64).powf(rng.f64()) as usize - 1).min(n - 1)
}

/// The next sends, each with the name of its sender. A quarter of the unruled ones go through an actor.
fn basic(rng: &mut Rng) -> Vec<(String, Order)> {
    let account = |n| format!("account/{n}");
    let crane = |n| format!("crane/{}", n % CRANES);
    let (hot, c, lane, key) = (account(zipf(rng, ACCOUNTS)), zipf(rng, CRANES), rng.usize(..8), fresh_id());
    let priority = [Control, Normal, Bulk][rng.usize(..3)];
    let one = |kind, to, priority, within| Order::new("one", kind, vec![to], priority, within);
    let ruled = |kind: &str, to, key, release| {
        let order = Order::new("one", kind, vec![crane(to)], Control, release + 100);
        (format!("{kind}{lane}"), Order { key, release, ..order })
    };
    let group = |rng: &mut Rng, how, size, within| {
        let mut to = vec![];
        while to.len() < size {
            let next = if rng.u8(..5) == 0 { crane(zipf(rng, CRANES)) } else { account(zipf(rng, ACCOUNTS)) };
            to.extend((!to.contains(&next)).then_some(next));
        }
        Order {
            key: rng.u64(1..1000),
            release: rng.u64(..2) * 10,
            ..Order::new(how, "op", to, priority, within)
        }
    };
    let (size, within) = (rng.usize(2..5), [10, 20, 50, 150, 500, 2000][rng.usize(..6)]);
    let (name, order) = match rng.u32(..1000) {
        0..570 => ("plain", one("op", hot, priority, within)),
        570..572 => return vec![ruled("cross", c, 0, 0)],
        // Whichever way a crane is crossing, one of these is sent to its old zone and the next to its new one.
        572..576 => {
            let to = |zone| Order {
                key,
                ..Order::new(zone, "op", (0..CRANES).map(crane).collect(), Control, 150)
            };
            return ["east", "west", "east"].map(|zone| ("zone".into(), to(zone))).into();
        }
        576..586 => return vec![ruled("beat", rng.usize(..CRANES), 0, 0)],
        586..600 => return vec![ruled("pulse", c, 0, 0)],
        600..610 => return vec![ruled("ease", c, 0, rng.u64(..90))],
        610..620 => return vec![ruled("pass", 3, key, 0), ruled("open", 0, key, rng.u64(..110))],
        620..660 => ("plain", Order { release: rng.u64(1..30), ..one("op", hot, priority, within + 30) }),
        660..700 => ("plain", group(rng, "atomic", size, 150)),
        700..720 => ("plain", group(rng, "ordered", size, 250)),
        720..724 => ("plain", group(rng, "atomic", size * 8, 300)),
        724..725 => ("plain", group(rng, "ordered", 16, 600)),
        725..785 => ("mixed", one("op", crane(c), priority, within)),
        785..800 => ("mixed", one("ping", crane(c), Safety, 20)),
        800..810 => {
            let kind = if rng.u8(..3) == 0 { "stop" } else { "resume" };
            ("stop", Order::new("broadcast", kind, (0..CRANES).map(crane).collect(), Safety, 20))
        }
        810..840 => {
            return vec![(
                format!("patient{lane}"),
                Order { release: 1000, ..one("op", hot, priority, 4000) },
            )];
        }
        840..850 => {
            let timer = Order {
                release: rng.u64(1..2000),
                key: rng.u64(100..1 << 32),
                ..Order::new("timer", "op", vec![hot.clone()], Normal, 0)
            };
            return vec![("relay".into(), Order { then: vec![timer], ..one("op", hot, Control, 200) })];
        }
        850..870 => return vec![ruled("locked", c, key, 0), ruled("lift", c, key, rng.u64(..160))],
        870..885 => return vec![ruled("locked", c, key, 0), ruled("lift", c, key, rng.u64(144..154))],
        885..890 => {
            return vec![ruled("lift", c, key, 0), ruled("lift", c, key, 0), ruled("locked", c, key, 20)];
        }
        890..920 => return vec![ruled("drive", c, 0, 0)],
        920..930 => return vec![ruled("tandem", c, key, 0), ruled("tandem", c + size, key, rng.u64(..110))],
        n => return vec![ruled(if n < 955 { "enter" } else { "leave" }, lane + size * 2, lane as u64, 0)],
    };
    if rng.u8(..4) == 0 {
        let relay = one("op", account(zipf(rng, ACCOUNTS)), Control, 200);
        return vec![("relay".into(), Order { then: vec![order], ..relay })];
    }
    vec![(format!("{name}{}", lane % 2), order)]
}
