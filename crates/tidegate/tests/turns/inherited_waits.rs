//! What a new leader says of a message whose deadline passed while its shard had none.

use tidegate::prelude::*;

use crate::site::*;

fn miss(site: &mut Site, terms: Terms) -> Reason {
    let ticket = site.sim.send(site.at[1], &Drive::default(), terms);
    site.sim.run_for(millis(200));
    let leader = site.sim.world().leaders(site.at[1].id().shard)[0].0;
    site.sim.world().kill(node(leader));
    site.sim.world().pause(node((leader + 1) % 3));
    site.sim.run_for(secs(1));
    site.sim.world().resume(node((leader + 1) % 3));
    site.sim.run_for(secs(3));
    match site.sim.outcome(ticket).outcome {
        Outcome::Missed(reason) => reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_new_leader_names_the_rule_that_held_a_message_until_its_deadline() {
    for rule in [
        "requires = [{ message = 'drive', after = 'permit' }]",
        "requires = [{ message = 'drive', after = 'permit', within = '100ms', key = 'steps' }]",
        "requires = [{ message = 'drive', after = 'permit', shared = true }]",
        "interlock = [{ message = 'drive', after = 'park', until = 'permit' }]",
    ] {
        let mut site = Site::new(rule);
        assert!(site.passes(1, &Park::default()));
        let reason = miss(&mut site, control(500));
        assert!(matches!(reason, Reason::Constraint { .. }), "{rule}: {reason:?}");
    }
}

#[test]
fn it_blames_no_permit_that_outlasted_the_deadline() {
    let mut site = Site::new("requires = [{ message = 'drive', after = 'permit', within = '800ms' }]");
    assert!(site.passes(1, &Permit::default()));
    assert_eq!(miss(&mut site, control(500).release(millis(400))), Reason::Expired);
}

#[test]
fn it_names_a_separation_that_has_ended_since() {
    let mut site = Site::new("separation = [{ message = 'drive', after = 'park', at_least = '800ms' }]");
    assert!(site.passes(1, &Park::default()));
    assert_eq!(rule_of(miss(&mut site, control(500))).as_deref(), Some("site/separation"));
}

#[test]
fn but_none_that_ended_before_the_deadline() {
    let mut site = Site::new("separation = [{ message = 'drive', after = 'park', at_least = '400ms' }]");
    assert!(site.passes(1, &Park::default()));
    assert_eq!(miss(&mut site, control(700)), Reason::Expired);
}

#[test]
fn it_names_a_missing_permit_though_another_keys_has_expired_since() {
    let mut site =
        Site::new("requires = [{ message = 'drive', after = 'permit', within = '800ms', key = 'steps' }]");
    assert!(site.passes(1, &Permit { steps: vec![Step::Cancel(1)] }));
    assert_eq!(rule_of(miss(&mut site, control(500))).as_deref(), Some("site/requires"));
}

fn rule_of(reason: Reason) -> Option<Box<str>> {
    if let Reason::Constraint { rule, .. } = reason { Some(rule) } else { None }
}
