//! What an owner of a rule across actors knows outlasts its leader.

use tidegate::{NodeId, prelude::*};

use crate::site::*;

fn key(number: u32) -> Vec<Step> {
    vec![Step::Cancel(number)]
}

#[test]
fn a_new_owner_ends_only_the_timers_that_its_rule_held() {
    let rule = "interlock = [{ message = 'drive', after = 'park', until = 'permit', key = 'steps', \
                shared = true, kept_by = 'machine/1' }]";
    let mut site = Site::apart(&synchronizer("site", "machine", rule));
    assert!(site.passes(1, &Park { steps: key(1000) }));
    site.run(0, &Vec::from_iter((961..=1000).map(|number| later("drive", 500, 10, &key(number)))));
    let busy = site.sim.send(site.at[0], &Chat { steps: vec![Step::Spend(8000)] }, control(9000));
    site.sim.run_for(millis(600));
    for number in 1001..2500 {
        site.sim.send(site.at[1], &Park { steps: key(number) }, control(100));
        site.sim.send(site.at[1], &Permit { steps: key(number) }, control(100));
        site.sim.run_for(millis(4));
    }
    assert!(site.passes(1, &Permit { steps: key(1000) }));
    (3..6).for_each(|number| site.sim.world().kill(node(number)));
    (3..6).for_each(|number| site.sim.world().restart(NodeId(number)));
    site.sim.run_for(secs(10));
    assert!(site.sim.outcome(busy).is_delivered());
    assert!(site.state(1).count("permit") > 1000);
    let machine = site.state(0);
    assert_eq!((machine.count("drive"), timer_reports(&machine)), (39, vec!["site/interlock".into()]));
}

#[test]
fn an_owner_ends_no_timer_whose_key_was_never_closed_however_many_others_open() {
    let rule = "interlock = [{ message = 'drive', after = 'park', until = 'permit', key = 'steps', \
                shared = true, kept_by = 'machine/1' }]";
    let ended = |others: u32| {
        let mut site = Site::apart(&synchronizer("site", "machine", rule));
        site.run(0, &Vec::from_iter((0..400).map(|number| later("drive", 500, 10, &key(number)))));
        (0..3).for_each(|number| site.sim.world().pause(node(number)));
        site.sim.run_for(secs(1));
        for number in 1000..1000 + others {
            site.sim.send(site.at[1], &Park { steps: key(number) }, control(100));
            site.sim.send(site.at[1], &Permit { steps: key(number) }, control(100));
            site.sim.run_for(millis(4));
            if number % 50 == 0 {
                site.run(1, &[Step::ForgetTurns]);
            }
        }
        (0..3).for_each(|number| site.sim.world().resume(node(number)));
        site.sim.run_for(secs(10));
        let machine = site.state(0);
        assert_eq!(machine.count("drive") + machine.reports.len(), 400);
        machine.reports
    };
    assert_eq!(ended(100), []);
    assert_eq!(ended(36_000), [], "rests-4: free timers were ended");
}

/// Has `machine/0` and `machine/1` wait for one place, and says whether the `first` gets it after the fault.
fn keeps_its_place(first: usize, number: u32, between: Duration, fault: impl Fn(&mut Site)) -> bool {
    let rule = "ordered = [{ within = '100ms', key = 'steps', members = [
        { kind = 'park', to = 'machine/2' }, { kind = 'drive', to = ['machine/0', 'machine/1'] }] }]";
    let mut site = Site::apart(&synchronizer("site", "machine", rule));
    for machine in [first, 1 - first] {
        site.sim.send(site.at[machine], &Drive { steps: key(number) }, control(9000));
        site.sim.run_for(between);
    }
    fault(&mut site);
    assert!(site.sim.deliver(site.at[2], &Park { steps: key(number) }, control(3000)).is_delivered());
    site.sim.run_for(millis(200));
    [first, 1 - first].map(|at| site.state(at).count("drive")) == [1, 0]
}

#[test]
fn like_members_keep_their_order_when_their_owner_has_a_new_leader() {
    // Some of these keys are kept in the shard of `machine/2`.
    for (first, number) in (0..2).flat_map(|first| (0..6).map(move |number| (first, number))) {
        for between in [100, 110, 120, 130].map(millis) {
            let is_kept = keeps_its_place(first, number, between, |site| site.sim.world().kill(node(4)));
            assert!(is_kept, "machine/{first}, key {number}, by {between:?}");
        }
    }
}

#[test]
fn like_members_keep_their_order_when_every_shard_has_a_new_leader() {
    let restart = |site: &mut Site| {
        (0..6).for_each(|number| site.sim.world().kill(node(number)));
        (0..6).for_each(|number| site.sim.world().restart(NodeId(number)));
        site.sim.run_for(secs(3));
    };
    assert!((0..2).all(|first| keeps_its_place(first, 0, millis(100), restart)));
}

/// Gives for how many of six keys a member whose shard was silent was passed by a later one.
fn silent_members_passed() -> usize {
    let rule = "ordered = [{ within = '100ms', key = 'steps', members = [
        { kind = 'park', to = 'machine/2' }, { kind = 'drive', to = ['machine/0', 'machine/1'] }] }]";
    // Some of these keys are kept in the shard of `machine/2`.
    let mut passed = 0;
    for number in 0..6 {
        let mut site = Site::apart(&synchronizer("site", "machine", rule));
        for machine in [0, 1] {
            site.sim.send(site.at[machine], &Drive { steps: key(number) }, control(9000));
            site.sim.run_for(millis(100));
        }
        (0..2).for_each(|number| site.sim.world().kill(node(number)));
        site.sim.run_for(millis(300));
        site.sim.send(site.at[2], &Park { steps: key(number) }, control(3000));
        site.sim.run_for(millis(200));
        (0..2).for_each(|number| site.sim.world().restart(NodeId(number)));
        site.sim.run_for(secs(3));
        let drives = |site: &mut Site| [0, 1].map(|at| site.state(at).count("drive"));
        let first = drives(&mut site);
        assert_eq!((first[0] + first[1], site.state(2).count("park")), (1, 1), "key {number}");
        passed += first[1];
        site.sim.send(site.at[2], &Park { steps: key(number) }, control(1000));
        site.sim.run_for(secs(1));
        assert_eq!((drives(&mut site), site.state(2).count("park")), ([1, 1], 2), "key {number}");
    }
    passed
}

#[test]
fn a_member_whose_shard_is_silent_holds_up_no_group_and_joins_the_next() {
    assert!(silent_members_passed() > 0, "every owner was as silent as the first member");
}
