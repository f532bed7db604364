//! What becomes of the messages, timers and reports that wait while their shard takes the steps of a change.

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, prelude::*, testing::Simulation};

use crate::fleet::{Resume, Stop, nodes};

#[derive(Default, Serialize, Deserialize)]
struct Cart {
    /// The step of the layout at which each `go` ran.
    goes: Vec<u32>,
    /// [`Report::held`] of each report.
    held: Vec<Duration>,
}

#[derive(Serialize, Deserialize)]
struct Go {
    bay: u32,
}
#[derive(Serialize, Deserialize)]
struct Open {
    bay: u32,
}
#[derive(Serialize, Deserialize)]
struct Shut {
    bay: u32,
}
/// Sets a timer for a `go` in every third millisecond of the next three seconds.
#[derive(Serialize, Deserialize)]
struct Wind {
    bay: u32,
}
messages!(Go = "go", Open = "open", Shut = "shut", Wind = "wind");

impl Actor for Cart {
    const NAME: &str = "cart";
    type Latch = ();

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.held.push(report.held);
        Ok(())
    }
}

impl Handle<Go> for Cart {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Go, cx: &mut Context<Self>) -> Handled {
        self.goes.push(cx.directory().cluster().step);
        Ok(())
    }
}

impl Handle<Open> for Cart {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Open, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Shut> for Cart {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Shut, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Wind> for Cart {
    const BUDGET: Duration = micros(500);
    fn handle(&mut self, Wind { bay }: Wind, cx: &mut Context<Self>) -> Handled {
        for key in 1..=1000 {
            cx.set_timer(Timer::after(millis(3) * key).slack(millis(30)).key(key), &Go { bay });
        }
        Ok(())
    }
}

impl HandleSafety<Stop> for Cart {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut (), _: Stop, cx: &mut SafetyContext) -> Handled {
        let first: Addr<Cart> = cx.directory().nth(0)?;
        cx.send(first, &Open { bay: 9 }, Terms::control(millis(100)).report_success());
        Ok(())
    }
}

impl HandleSafety<Resume> for Cart {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut (), _: Resume, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

const PERMIT: &str = "message = 'go', after = 'open', key = 'bay'";

fn files(members: &str, rule: &str) -> Deployment {
    let file = nodes()
        + "[[actors]]\ntype = 'cart'\ncount = 6\nequipment = true\n[[endpoint]]\nname = 'motor'\neach = 'cart'\n"
        + &format!(
            "[[set]]\nname = 'gate'\nmembers = [{members}]\nmay_join = ['cart']\nkept_by = ['cart/0']"
        );
    let def = ActorDef::<Cart>::default().handles::<Go>().handles::<Open>().handles::<Shut>();
    let app = App::new().actor(def.handles::<Wind>().handles_safety::<Stop>().handles_safety::<Resume>());
    let trips = "trips = [{ message = 'stop', resume = 'resume' }]";
    let rules = format!("[[synchronizer]]\nname = 'all'\nscope = ['cart']\n{trips}\n{rule}");
    Deployment::new(ClusterFile::parse("carts.toml", &file).unwrap().layout, &app, &rules).unwrap()
}

fn start(rule: &str) -> (Simulation, [Addr<Cart>; 2]) {
    let mut sim = Simulation::of(&files("", rule), 1);
    sim.apply(&files("", rule)).unwrap();
    sim.run_for(secs(1));
    let carts = ["cart/1", "cart/2"].map(|name| sim.find(name));
    (sim, carts)
}

fn in_three_seconds() -> Terms {
    Terms::normal(secs(6)).release(secs(3))
}

#[test]
fn a_new_rule_holds_the_timers_that_were_about_to_ring() {
    for rule in
        [format!("requires = {{ {PERMIT} }}"), "window = { message = 'go', not_before = '5s' }".into()]
    {
        let (mut sim, [cart, _]) = start("");
        assert!(sim.deliver(cart, &Wind { bay: 0 }, Terms::normal(secs(1))).is_delivered());
        sim.run_for(millis(200));
        sim.apply(&files("", &rule)).unwrap();
        sim.run_for(secs(3));
        let goes = sim.state(cart).goes;
        assert!(goes.len() > 30 && goes.iter().all(|&step| step == 0), "{rule}: {goes:?}");
    }
}

#[test]
fn a_waiting_message_is_judged_by_the_rules_that_came_meanwhile() {
    for shared in [false, true] {
        let permit = |name| format!("requires = {{ name = '{name}', {PERMIT}, shared = {shared} }}");
        for (old, new, runs) in [
            (permit("old"), String::new(), true),
            (permit("old"), permit("new"), false),
            (permit("old"), "window = { message = 'go', not_before = '7s' }".into(), false),
            (permit("old"), "deadline = { message = 'go', within = '100ms' }".into(), false),
        ] {
            let (mut sim, [cart, _]) = start(&old);
            let go = sim.send(cart, &Go { bay: 0 }, Terms::normal(secs(6)));
            sim.run_for(millis(200));
            sim.apply(&files("", &new)).unwrap();
            assert_eq!(sim.outcome(go).is_delivered(), runs, "{old}\n{new}");
        }
    }
}

#[test]
fn a_waiting_permit_outlasts_an_edit_of_its_shared_rule_unless_it_was_revoked() {
    let rule = |revokers| format!("requires = {{ {PERMIT}, revoked_by = {revokers}, shared = true }}");
    // The edit moves most bays to other keepers.
    for (bay, is_revoked) in (0..4).flat_map(|bay| [(bay, false), (bay, true)]) {
        let (mut sim, [cart, other]) = start(&rule("['shut']"));
        let shut = |sim: &mut Simulation| {
            assert!(sim.deliver(other, &Shut { bay }, Terms::normal(secs(1))).is_delivered());
            sim.run_for(millis(100));
        };
        shut(&mut sim);
        let permit = sim.send(cart, &Open { bay }, in_three_seconds());
        if is_revoked {
            shut(&mut sim);
        }
        sim.apply(&files("", &rule("['shut', 'wind']"))).unwrap();
        assert_eq!(sim.outcome(permit).failure(), is_revoked.then_some(&Reason::Superseded), "bay {bay}");
        assert_eq!(sim.deliver(cart, &Go { bay }, Terms::normal(secs(1))).is_delivered(), !is_revoked);
    }
}

#[test]
fn a_revoked_permit_stays_so_when_its_rule_becomes_shared_or_ceases_to_be() {
    let rule = |shared| format!("requires = {{ {PERMIT}, revoked_by = 'shut', shared = {shared} }}");
    for shared in [false, true] {
        let (mut sim, [cart, _]) = start(&rule(shared));
        let permit = sim.send(cart, &Open { bay: 0 }, in_three_seconds());
        // Its own sender's next message would wait behind it.
        sim.session(|it| it.sender(1).send(cart, &Shut { bay: 0 }, Terms::normal(secs(1))).unwrap());
        sim.run_for(millis(200));
        sim.apply(&files("", &rule(!shared))).unwrap();
        assert_eq!(sim.outcome(permit).failure(), Some(&Reason::Superseded), "shared at first: {shared}");
    }
}

#[test]
fn a_message_is_promised_nothing_while_its_actor_enters_a_set() {
    let (mut sim, [cart, _]) = start("");
    sim.begin_apply(&files("'cart/1'", "")).unwrap();
    sim.run_for(millis(500));
    let report = sim.deliver(cart, &Go { bay: 0 }, Terms::normal(millis(100)));
    assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
}

#[test]
fn a_report_says_how_long_it_waited_for_its_actor_to_enter_a_set() {
    let (mut sim, [cart, _]) = start("");
    sim.begin_apply(&files("'cart/1'", "")).unwrap();
    sim.run_for(millis(500));
    assert!(sim.deliver(cart, &Stop, Terms::safety(millis(20))).is_delivered());
    // The report of what that turn sent is in the mailbox a few ticks later.
    let logged = sim.now();
    assert!(sim.deliver(cart, &Go { bay: 0 }, Terms::normal(secs(5))).is_delivered());
    let waited = sim.now() - logged;
    sim.run_for(millis(100));
    // Its default stops come before that turn, and after it.
    let held = sim.state(cart).held;
    assert!(waited > millis(200) && waited.abs_diff(held[1]) < millis(50), "{waited:?}, {held:?}");
}
