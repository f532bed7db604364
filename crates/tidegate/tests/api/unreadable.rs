//! Values that could not be read back, or that JSON has no words for, fail the turn that made them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, Json, prelude::*, testing::Simulation};

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged {
    Load { bay: u32 },
}
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Bay(u32),
}
#[derive(Serialize, Deserialize)]
struct Flat {
    #[serde(flatten)]
    rest: BTreeMap<String, u8>,
}
#[derive(Serialize, Deserialize)]
struct Sparse {
    #[serde(skip_serializing_if = "Option::is_none")]
    bay: Option<u8>,
}
#[derive(Serialize, Deserialize)]
struct Unwritten {
    #[serde(skip_serializing)]
    _bay: u8,
}
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "u8")]
struct Even(u8);

impl TryFrom<u8> for Even {
    type Error = &'static str;
    fn try_from(number: u8) -> Result<Self, Self::Error> {
        if number.is_multiple_of(2) { Ok(Self(number)) } else { Err("odd") }
    }
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Plain(f64),
    Tagged(Tagged),
    Untagged(Untagged),
    Flat(Flat),
    Sparse(Sparse),
    Unwritten(Unwritten),
    Even(Even),
    Value(serde_json::Value),
}

fn entry(number: usize) -> Entry {
    match number {
        0 => Entry::Plain(f64::NAN),
        1 => Entry::Tagged(Tagged::Load { bay: 7 }),
        2 => Entry::Untagged(Untagged::Bay(7)),
        3 => Entry::Flat(Flat { rest: BTreeMap::new() }),
        4 => Entry::Sparse(Sparse { bay: None }),
        5 => Entry::Unwritten(Unwritten { _bay: 7 }),
        6 => Entry::Even(Even(7)),
        _ => Entry::Value("note".into()),
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Planner(Vec<Entry>);
#[derive(Serialize, Deserialize)]
enum Order {
    Keep(usize),
    Spawn(usize),
    Postpone(usize),
    Limit(f64),
}
#[derive(Serialize, Deserialize)]
struct Later(Entry);
#[derive(Serialize, Deserialize)]
struct Limit {
    speed: Option<f64>,
}
messages!(Order = "order", Later = "later", Limit = "limit");

impl Actor for Planner {
    const NAME: &str = "planner";
    type Latch = ();
}

impl Handle<Order> for Planner {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> Handled {
        match order {
            Order::Keep(number) => self.0.push(entry(number)),
            Order::Spawn(number) => _ = cx.spawn(&Planner(vec![entry(number)]))?,
            Order::Postpone(number) => cx.set_timer(Timer::after(secs(60)), &Later(entry(number))),
            Order::Limit(time) => {
                let limit = Limit { speed: Some(1.0 / time - 1.0 / time.powi(2)) };
                cx.send(cx.own_endpoint("hoist")?, &limit, Terms::control(millis(100)));
                cx.reply(&limit, Terms::control(millis(100)))?;
            }
        }
        Ok(())
    }
}

impl Handle<Later> for Planner {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Later, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

fn start() -> (Simulation, Addr<Planner>) {
    let app =
        App::new().actor(ActorDef::<Planner>::default().spawnable().handles::<Order>().handles::<Later>());
    let entries =
        "actors = [{ type = 'planner', count = 1 }]\nendpoint = [{ name = 'hoist', each = 'planner' }]";
    let sim = Simulation::new(&app, entries, "").unwrap();
    let planner = sim.find("planner/0");
    (sim, planner)
}

#[test]
fn no_state_or_timer_counts_that_cannot_be_read_back() {
    let (mut sim, planner) = start();
    for (number, order) in
        (0..8).flat_map(|n| [Order::Keep, Order::Spawn, Order::Postpone].map(|it| (n, it(n))))
    {
        let report = sim.deliver(planner, &order, Terms::control(secs(1)));
        let has_failed = matches!(report.failure(), Some(Reason::HandlerFailed(_)));
        assert!(if number == 0 { report.is_delivered() } else { has_failed }, "{number}: {report:?}");
    }
    assert!(matches!(sim.state(planner).0[..], [Entry::Plain(kept)] if kept.is_nan()));
}

#[test]
fn nan_and_infinity_never_reach_equipment() {
    let (mut sim, planner) = start();
    for (time, number) in [(0.0, "NaN"), (1e-200, "-inf")] {
        let report = sim.deliver(planner, &Order::Limit(time), Terms::control(secs(1)));
        assert!(report.failure().unwrap().to_string().ends_with(&format!("JSON has no number {number}")));
    }
    sim.send_json(planner.into(), Json { kind: "order", text: r#"{"Limit":2}"# }, Terms::control(secs(1)));
    sim.run_for(secs(1));
    let speeds =
        sim.commands("hoist/0").iter().map(|it| it.message::<Limit>().unwrap().speed).collect::<Vec<_>>();
    assert_eq!(speeds, [Some(0.25)]);
}

#[test]
fn a_state_that_cannot_be_fingerprinted_or_has_two_types_for_a_version_is_refused() {
    #[derive(Default, Serialize, Deserialize)]
    struct Yard {
        stacks: Vec<(Seven, u32)>,
    }
    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "u8")]
    struct Seven(u8);
    impl TryFrom<u8> for Seven {
        type Error = &'static str;
        fn try_from(number: u8) -> Result<Self, Self::Error> {
            if number == 7 { Ok(Self(7)) } else { Err("not seven") }
        }
    }
    impl Actor for Yard {
        const NAME: &str = "yard";
        type Latch = ();
    }
    let refusal = |app: App| {
        let layout = ClusterFile::parse("c.toml", &crate::cluster_file::nodes(0..3, "quay")).unwrap().layout;
        Deployment::new(layout, &app, "").err().unwrap().to_string()
    };
    assert!(refusal(App::new().actor(ActorDef::<Yard>::default())).contains("`stacks` has a part"));
    let same_version = ActorDef::default().migrate(1, |_: u8| Planner::default());
    assert!(refusal(App::new().actor(same_version)).contains("two types for version 1"));
}
