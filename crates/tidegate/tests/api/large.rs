//! Megabytes on every path that a handler has.

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, proto::Peer, testing::Simulation};

const LARGE: usize = (4 << 20) - 256;

#[derive(Serialize, Deserialize)]
struct Plan(String);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Make {
    State,
    Message,
    FailingMessage,
    Group,
    Timer,
    Command,
    ManyMessages,
    Broadcast,
}
messages!(Plan = "plan", Make = "make");

#[derive(Default, Serialize, Deserialize)]
struct Yard {
    map: String,
    bytes_received: usize,
    bytes_given_back: usize,
}

impl Actor for Yard {
    const NAME: &str = "yard";
    type Latch = ();

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.bytes_given_back += report.message().map_or(0, |Plan(plan)| plan.len());
        Ok(())
    }
}

impl Handle<Plan> for Yard {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, Plan(plan): Plan, _: &mut Context<Self>) -> Handled {
        self.bytes_received += plan.len();
        if plan.starts_with('!') { Err(Failure::new(plan)) } else { Ok(()) }
    }
}

impl Handle<Make> for Yard {
    const BUDGET: Duration = millis(5);
    fn handle(&mut self, make: Make, cx: &mut Context<Self>) -> Handled {
        let (plan, terms) = (Plan("x".repeat(LARGE)), Terms::bulk(secs(10)));
        let other = cx.directory().nth::<Yard>(1)?;
        match make {
            Make::State => self.map = plan.0,
            Make::Message => _ = cx.send(other, &plan, terms),
            Make::FailingMessage => _ = cx.send(other, &Plan("!".repeat(LARGE)), terms),
            Make::Group => _ = cx.send_group(Group::atomic().with(other, &plan).with(cx.me(), &plan), terms),
            Make::Broadcast => _ = cx.broadcast(cx.directory().set("all")?, &Plan("x".into()), terms),
            Make::Timer => cx.set_timer(Timer::after(secs(1)), &plan),
            Make::Command => _ = cx.send(cx.own_endpoint("screen")?, &plan, terms),
            Make::ManyMessages => (0..20_000).for_each(|_| _ = cx.send(other, &Plan("x".repeat(10)), terms)),
        }
        Ok(())
    }
}

/// Has `yard/0` make something, kills its node, and gives both yards as they are afterwards.
fn after(make: Make) -> (Simulation, [Yard; 2]) {
    let app = App::new().actor(ActorDef::<Yard>::default().handles::<Plan>().handles::<Make>());
    let entries = "actors = [{ type = 'yard', count = 2 }]\nendpoint = [{ name = 'screen', each = 'yard' }]";
    let mut sim = Simulation::new(&app, entries, "").unwrap();
    let yards = ["yard/0", "yard/1"].map(|name| sim.find::<Yard>(name));
    let report = sim.deliver(yards[0], &make, Terms::normal(secs(10)));
    assert!(report.is_delivered(), "{report:?}");
    let home = sim.home(yards[0]);
    sim.world().kill(Peer::Node(home));
    sim.run_for(secs(12));
    let yards = yards.map(|yard| sim.state(yard));
    (sim, yards)
}

#[test]
fn a_broadcast_to_ten_thousand_is_delivered_and_a_wider_one_fails_its_turn() {
    for (count, fits) in [(10_000, true), (10_001, false)] {
        let app = App::new().actor(ActorDef::<Yard>::default().handles::<Plan>().handles::<Make>());
        let entries = format!(
            "actors = [{{ type = 'yard', count = {count} }}]\nset = [{{ name = 'all', members = ['yard'] }}]"
        );
        let mut sim = Simulation::new(&app, &entries, "").unwrap();
        let [first, last] = ["yard/0", "yard/9999"].map(|name| sim.find::<Yard>(name));
        let report = sim.deliver(first, &Make::Broadcast, Terms::normal(secs(10)));
        let is_explained = format!("{report:?}").contains("this set has 10001");
        sim.run_for(secs(2));
        assert_eq!((report.is_delivered(), is_explained), (fits, !fits), "{report:?}");
        assert_eq!(sim.state(last).bytes_received, usize::from(fits));
    }
}

#[test]
fn state() {
    assert_eq!(after(Make::State).1[0].map.len(), LARGE);
}

#[test]
fn a_message() {
    assert_eq!(after(Make::Message).1[1].bytes_received, LARGE);
}

#[test]
fn a_message_that_is_given_back() {
    let (_, [sender, target]) = after(Make::FailingMessage);
    assert_eq!((sender.bytes_given_back, target.bytes_received), (LARGE, 0));
}

#[test]
fn a_group() {
    assert_eq!(after(Make::Group).1.map(|yard| yard.bytes_received), [LARGE; 2]);
}

#[test]
fn a_timer() {
    assert_eq!(after(Make::Timer).1[0].bytes_received, LARGE);
}

#[test]
fn a_command() {
    let commands = after(Make::Command).0.commands("screen/0");
    assert_eq!(
        commands.iter().map(|command| command.message::<Plan>().unwrap().0.len()).sum::<usize>(),
        LARGE
    );
}

#[test]
fn many_messages_from_one_turn() {
    let (_, [sender, target]) = after(Make::ManyMessages);
    assert_eq!((sender.bytes_given_back, target.bytes_received), (0, 200_000));
}
