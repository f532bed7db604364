//! Stops and resumes whose handlers are ordinary.

use serde::{Deserialize, Serialize};
use tidegate::{NodeId, prelude::*, testing::Simulation};

use crate::site::{control, node, synchronizer};

const DECLARED: &str = "stops = ['park']\nresumes = ['go']\n";
const SUPERSEDED: Outcome = Outcome::Missed(Reason::Superseded);

#[derive(Default, Serialize, Deserialize)]
struct Cart {
    /// Its turns for `park`, `go` and `drive`.
    turns: Vec<String>,
    failures: Vec<Outcome>,
}

#[derive(Default, Serialize, Deserialize)]
struct Park {
    zone: u32,
}
#[derive(Default, Serialize, Deserialize)]
struct Go {
    zone: u32,
}
#[derive(Serialize, Deserialize)]
struct Drive {
    zone: u32,
}
#[derive(Serialize, Deserialize)]
enum Task {
    Spend(u64),
    /// Sets timers for `park` and `go`.
    Plan(Option<u64>, u64),
    /// Takes 100 ms, and sends a group in which `cart/1` parks, and `cart/2` drives or parks too.
    Group {
        drives: bool,
    },
}
/// A safety message, which may be passed on to another cart.
#[derive(Serialize, Deserialize)]
struct Beat(Option<u32>);
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
messages!(Park = "park", Go = "go", Drive = "drive", Task = "task");
messages!(Beat = "beat", Stop = "stop", Resume = "resume");

impl Actor for Cart {
    const NAME: &str = "cart";
    /// How many safety turns it has had.
    type Latch = u32;

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.failures.push(report.outcome);
        Ok(())
    }
}

macro_rules! noted {
    ($($kind:ident = $name:literal),*; $($safety:ident),*) => {
        $(impl Handle<$kind> for Cart {
            const BUDGET: Duration = micros(5);
            fn handle(&mut self, _: $kind, _: &mut Context<Self>) -> Handled {
                self.turns.push($name.into());
                Ok(())
            }
        })*
        $(impl HandleSafety<$safety> for Cart {
            const BUDGET: Duration = micros(5);
            fn handle(turns: &mut u32, _: $safety, _: &mut SafetyContext) -> Handled {
                *turns += 1;
                Ok(())
            }
        })*
    };
}
noted!(Park = "park", Go = "go", Drive = "drive"; Stop, Resume);

impl Handle<Task> for Cart {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, task: Task, cx: &mut Context<Self>) -> Handled {
        match task {
            Task::Spend(work) => cx.spend(millis(work)),
            Task::Plan(park, go) => {
                park.into_iter().for_each(|at| cx.set_timer(Timer::after(millis(at)), &Park::default()));
                cx.set_timer(Timer::after(millis(go)), &Go::default());
            }
            Task::Group { drives } => {
                cx.spend(millis(100));
                let (parked, other) = (cx.directory().nth::<Self>(1)?, cx.directory().nth::<Self>(2)?);
                let group = match drives {
                    true => Group::atomic().with(other, &Drive { zone: 0 }),
                    false => Group::atomic().with(other, &Park::default()),
                };
                cx.send_group(group.with(parked, &Park::default()), control(1000));
            }
        }
        Ok(())
    }
}

impl HandleSafety<Beat> for Cart {
    const BUDGET: Duration = micros(5);
    fn handle(turns: &mut u32, Beat(to): Beat, cx: &mut SafetyContext) -> Handled {
        *turns += 1;
        if let Some(to) = to {
            cx.send(cx.directory().nth::<Self>(to)?, &Beat(None), safety());
        }
        Ok(())
    }
}

fn safety() -> Terms {
    Terms::safety(millis(100))
}

fn carts(file: &str) -> (Simulation, [Addr<Cart>; 3]) {
    let cart = ActorDef::<Cart>::default().handles::<Park>().handles::<Go>().handles::<Drive>();
    let cart = cart.handles::<Task>().handles_safety::<Beat>().handles_safety::<Stop>();
    let app = App::new().actor(cart.handles_safety::<Resume>());
    let mut sim =
        Simulation::new(&app, "actors = [{ type = 'cart', count = 3, equipment = true }]", file).unwrap();
    sim.run_for(secs(1));
    let carts = [0, 1, 2].map(|number| sim.find(&format!("cart/{number}")));
    (sim, carts)
}

/// Another sender's turn keeps the cart for 400 ms.
fn occupy(sim: &mut Simulation, cart: Addr<Cart>) {
    sim.session(|it| it.sender(5).send(cart, &Task::Spend(400), control(3000).unbatched())).unwrap();
    sim.run_for(millis(30));
}

#[test]
fn a_heartbeat_passes_a_waiting_stop_and_ends_only_the_moves_around_it() {
    for (moves, is_taken_over) in [(1, false), (1, true), (400, false), (400, true)] {
        let (mut sim, [cart, ..]) = carts(DECLARED);
        occupy(&mut sim, cart);
        (0..moves).for_each(|zone| _ = sim.send(cart, &Drive { zone }, control(5000)));
        sim.send(cart, &Park::default(), control(5000));
        sim.send(cart, &Drive { zone: 0 }, control(5000));
        sim.run_for(millis(50));
        assert!(sim.deliver(cart, &Beat(None), safety()).is_delivered());
        if is_taken_over {
            let NodeId(leader) = sim.world().leaders(cart.id().shard)[0];
            sim.world().kill(node(leader));
        }
        sim.run_for(secs(2));
        assert_eq!(sim.state(cart).turns, ["park"], "{moves} {is_taken_over}");
    }
}

#[test]
fn so_it_does_if_the_stop_is_on_its_way_or_held_or_in_a_group() {
    for wait in [0, 1, 50] {
        for (release, is_grouped) in [(0, false), (200, false), (0, true), (200, true)] {
            let (mut sim, [cart, other, _]) = carts(DECLARED);
            occupy(&mut sim, other);
            let terms = Terms::bulk(secs(5)).release(millis(release));
            let group = Group::atomic().with(cart, &Park::default()).with(other, &Park::default());
            match is_grouped {
                true => _ = sim.session(|it| it.sender(0).send_group(group, terms)).unwrap(),
                false => _ = sim.send(cart, &Park::default(), terms),
            }
            sim.run_for(millis(wait));
            assert!(sim.deliver(cart, &Beat(None), safety()).is_delivered());
            sim.run_for(secs(5));
            assert_eq!(sim.state(cart).turns, ["park"], "{wait} {release} {is_grouped}");
        }
    }
}

#[test]
fn a_resume_does_not_pass_its_senders_waiting_stop() {
    let (mut sim, [cart, ..]) = carts(DECLARED);
    occupy(&mut sim, cart);
    sim.send(cart, &Park::default(), control(5000));
    sim.run_for(millis(50));
    assert_eq!(sim.deliver(cart, &Resume, safety()).outcome, SUPERSEDED);
    sim.run_for(secs(1));
    assert_eq!(sim.state(cart).turns, ["park"]);
    sim.send(cart, &Park::default(), control(5000).release(secs(3)));
    sim.run_for(millis(50));
    assert!(sim.deliver(cart, &Resume, safety()).is_delivered(), "that stop is meant for later");
}

/// All nodes lose their power and the time. The sender runs on, and repeats this safety message.
fn repeat_through_a_power_cut(sim: &mut Simulation, mut send: impl FnMut(&mut Simulation)) {
    (0..3).for_each(|number| sim.world().cut_power(NodeId(number)));
    (0..3).for_each(|number| sim.world().restart(NodeId(number)));
    for _ in 0..600 {
        send(sim);
        sim.run_for(millis(5));
    }
    sim.run_for(secs(6));
}

#[test]
fn a_heartbeat_ends_no_stop_that_waited_through_a_power_cut() {
    let (mut sim, [cart, ..]) = carts(DECLARED);
    let held = control(9000).release(secs(6));
    sim.send(cart, &Park::default(), held);
    sim.send(cart, &Drive { zone: 0 }, held);
    sim.run_for(secs(1));
    repeat_through_a_power_cut(&mut sim, |sim| _ = sim.send(cart, &Beat(None), safety()));
    assert_eq!(sim.state(cart).turns, ["park"]);
}

#[test]
fn a_resume_does_not_pass_a_stop_that_waited_through_a_power_cut() {
    let rule = "interlock = [{ message = 'drive', after = 'park', until = 'resume' }]";
    let (mut sim, [cart, ..]) = carts(&(DECLARED.to_owned() + &synchronizer("yard", "cart", rule)));
    occupy(&mut sim, cart);
    sim.send(cart, &Park::default(), control(9000).unbatched());
    sim.run_for(millis(200));
    let mut resume = None;
    repeat_through_a_power_cut(&mut sim, |sim| {
        resume.get_or_insert_with(|| sim.send(cart, &Resume, Terms::safety(secs(3))));
        sim.send(cart, &Beat(None), safety());
    });
    assert_eq!(sim.state(cart).turns, ["park"]);
    assert_eq!(sim.outcome(resume.unwrap()).outcome, SUPERSEDED);
}

#[test]
fn a_safety_turn_ends_no_group_of_stops_and_a_group_with_a_move_is_always_refused() {
    for (drives, beaten) in
        [false, true].into_iter().flat_map(|it| [None, Some(1), Some(2)].map(|to| (it, to)))
    {
        let (mut sim, [from, parked, other]) = carts(DECLARED);
        sim.session(|it| it.sender(5).send(from, &Task::Group { drives }, control(3000).unbatched()))
            .unwrap();
        sim.run_for(millis(50));
        assert!(sim.deliver(from, &Beat(beaten), safety()).is_delivered());
        sim.run_for(secs(2));
        let turns = [parked, other].map(|it| sim.state(it).turns.len());
        assert_eq!(turns, [usize::from(!drives); 2], "{drives} {beaten:?}");
        let refusal = drives.then_some(Outcome::Refused(Reason::InvalidGroup));
        assert_eq!(sim.state(from).failures, Vec::from_iter(refusal));
    }
}

#[test]
fn an_old_timer_for_an_ordinary_resume_undoes_no_stop() {
    for stop in ["none", "safety", "ordinary"] {
        let (mut sim, [cart, ..]) = carts(DECLARED);
        assert!(sim.deliver(cart, &Stop, safety()).is_delivered());
        assert!(sim.deliver(cart, &Task::Plan(None, 500), control(100)).is_delivered());
        match stop {
            "safety" => assert!(sim.deliver(cart, &Stop, safety()).is_delivered()),
            "ordinary" => assert!(sim.deliver(cart, &Park::default(), control(100)).is_delivered()),
            _ => {}
        }
        sim.run_for(secs(1));
        let Cart { turns, failures } = sim.state(cart);
        assert_eq!(turns.contains(&"go".into()), stop == "none", "{stop}");
        assert_eq!(failures, Vec::from_iter((stop != "none").then_some(SUPERSEDED)));
    }
}

#[test]
fn nor_one_that_is_ready_for_the_same_batch() {
    let (mut sim, [cart, ..]) = carts(DECLARED);
    assert!(sim.deliver(cart, &Task::Plan(Some(100), 200), control(100)).is_delivered());
    occupy(&mut sim, cart);
    sim.run_for(secs(1));
    assert_eq!(sim.state(cart).turns, ["park"]);
}

#[test]
fn an_ordinary_resume_may_follow_its_senders_stop_but_not_anothers() {
    for sender in [0, 7] {
        let (mut sim, [cart, ..]) = carts(DECLARED);
        occupy(&mut sim, cart);
        sim.session(|it| it.sender(sender).send(cart, &Park::default(), control(1000))).unwrap();
        assert_eq!(sim.deliver(cart, &Go::default(), control(2000)).is_delivered(), sender == 0);
        assert!(sim.deliver(cart, &Go::default(), control(2000)).is_delivered());
    }
}

#[test]
fn a_rule_with_keys_judges_an_ordinary_resume_by_its_own_key() {
    for (shared, zone) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let rule = format!(
            "interlock = [{{ message = 'drive', after = 'park', until = 'go', key = 'zone', shared = {shared} }}]"
        );
        let (mut sim, [cart, ..]) = carts(&format!("{DECLARED}{}", synchronizer("lane", "cart", &rule)));
        assert!(sim.deliver(cart, &Task::Plan(None, 500), control(100)).is_delivered());
        assert!(sim.deliver(cart, &Park { zone }, control(200)).is_delivered());
        sim.run_for(secs(1));
        assert_eq!(sim.state(cart).turns.contains(&"go".into()), zone != 0, "{shared} {zone}");
    }
}
