//! Turns that rules remember go ahead of a wide group like any other.

use tidegate::{prelude::*, testing::Simulation};

use crate::site::*;

#[test]
fn a_turn_goes_ahead_however_much_its_rules_may_log() {
    let interlock =
        "interlock = [{ message = 'drive', after = 'stop', until = 'park', paired_by = '@sender' }]";
    for rules in [String::new(), synchronizer("site", "machine", interlock)] {
        let entries = "actors = [{ type = 'machine', count = 18, equipment = true }]";
        let mut sim = Simulation::new(&app(&Defects::default()), entries, &rules).unwrap();
        sim.run_for(secs(1));
        let at: Vec<Addr<Machine>> = (0..18).map(|number| sim.find(&format!("machine/{number}"))).collect();
        assert!(sim.deliver(at[0], &Stop {}, safety()).is_delivered());
        // A member on another node keeps the verdict waiting.
        let tick = |machine| Tick { steps: (machine == 1).then_some(Step::Spend(200)).into_iter().collect() };
        let group = (0..18).fold(Group::atomic(), |group, it| group.with(at[it], &tick(it)));
        sim.session(|session| session.sender(4).send_group(group, control(900))).unwrap();
        sim.run_for(millis(80));
        assert!(sim.deliver(at[0], &Park::default(), control(30)).is_delivered(), "{rules}");
        assert!(sim.deliver(at[0], &Drive::default(), control(30)).is_delivered(), "{rules}");
        sim.run_for(secs(1));
        let kinds: Vec<_> = sim.state(at[0]).turns.into_iter().map(|(kind, _)| kind).collect();
        assert_eq!(kinds, ["start", "park", "drive", "tick"]);
    }
}

#[test]
fn a_resume_does_not_run_again_after_a_later_stop() {
    let entries = "actors = [{ type = 'machine', count = 18, equipment = true }]";
    let mut sim = Simulation::new(&app(&Defects::default()), entries, "resumes = ['drive']").unwrap();
    sim.run_for(secs(1));
    let at: Vec<Addr<Machine>> = (0..18).map(|number| sim.find(&format!("machine/{number}"))).collect();
    let drive = |machine| Drive { steps: (machine == 1).then_some(Step::Spend(8)).into_iter().collect() };
    let mut delivered = 0;
    for wait in 0..40 {
        assert!(sim.deliver(at[0], &Resume {}, safety()).is_delivered());
        sim.run_for(millis(100));
        let group = (0..18).fold(Group::atomic(), |group, it| group.with(at[it], &drive(it)));
        let ticket = sim.session(|session| session.sender(4).send_group(group, control(900))).unwrap();
        sim.run_for(millis(wait));
        assert!(sim.deliver(at[0], &Stop {}, safety()).is_delivered());
        // To read the state takes an ordinary turn too.
        assert!(!sim.state(at[0]).drove_while_stopped);
        sim.send(at[0], &Park::default(), control(200));
        sim.run_for(millis(300));
        delivered += usize::from(sim.outcomes(ticket)[0].is_delivered());
        assert!(!sim.state(at[0]).drove_while_stopped, "with a stop after {wait} ms");
    }
    assert!((1..40).contains(&delivered), "the stops came on only one side of the member's turn");
}
