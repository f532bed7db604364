//! What a closing closes, and what may open it again.

use tidegate::{NodeId, prelude::*};

use crate::site::*;

#[test]
fn only_a_requires_that_binds_each_until_to_its_own_after_implies_turn_order() {
    let requires = "requires = [{ message = 'permit', after = 'park' }]";
    let from_others = requires.replace("'permit'", "{ kind = 'permit', from = 'machine/2' }");
    for (keys, scope, requires, opens) in [
        ("", "machine", requires, true),
        (", turn_order = false", "machine", requires, false),
        ("", "machine/2", requires, false),
        ("", "machine", &from_others, false),
        (", key = 'steps'", "machine", requires, false),
        ("", "machine", &requires.replace(" }", ", shared = true }"), false),
        ("", "machine", &requires.replace("'park'", "['park', 'chat']"), false),
    ] {
        let lane = format!(
            "interlock = [{{ message = 'drive', after = 'park', until = 'permit', at_most = 1{keys} }}]"
        );
        let file = synchronizer("lane", "machine", &lane) + &synchronizer("other", scope, requires);
        let mut site = Site::under(&file);
        site.run(1, &[later("permit", 1000, 500, &[])]);
        assert!(site.passes(1, &Park::default()));
        site.sim.run_for(secs(2));
        assert_eq!(site.passes(1, &Drive::default()), opens, "{file}");
    }
}

#[test]
fn a_gathered_timer_keeps_its_permit_through_a_takeover_before_its_verdict() {
    let rules = "requires = [{ message = 'drive', after = 'permit', revoked_by = 'park' }]
        atomic = [{ members = [{ kind = 'permit', to = 'machine/1' }, { kind = 'tick', to = 'machine/0' }], \
                    within = '5s' }]";
    let mut counted = 0;
    for after in (0..30_000).step_by(500) {
        let mut site = Site::apart(&synchronizer("site", "machine", &rules.replace("5s", "200ms")));
        assert!(site.passes(1, &Park::default()));
        site.run(1, &[later("permit", 100, 1000, &[])]);
        site.sim.run_for(millis(500));
        site.sim.send(site.at[0], &Tick::default(), control(900).unbatched());
        site.sim.run_for(micros(after));
        let NodeId(leader) = site.sim.world().leaders(site.at[1].id().shard)[0];
        site.sim.world().kill(node(leader));
        site.sim.run_for(secs(2));
        if site.state(1).count("permit") == 1 {
            counted += 1;
            assert!(
                site.state(1).reports.is_empty() && site.passes(1, &Drive::default()),
                "after {after} us"
            );
        } else {
            assert_eq!(
                (site.state(1).count("permit"), site.state(1).reports.len()),
                (0, 1),
                "after {after} us"
            );
        }
    }
    assert!(counted > 0);
}

/// Stops the owner's zone, then the other, and starts both on copies of their disks.
fn restore(site: &mut Site) {
    for zone in [0..3, 3..6] {
        zone.for_each(|number| site.sim.world().kill(node(number)));
        site.sim.run_for(millis(600));
    }
    for id in (0..6).map(NodeId) {
        let copy = site.sim.world().copy_disk(id).restored();
        site.sim.world().replace_disk(id, copy);
        site.sim.world().restart(id);
    }
    site.sim.run_for(secs(10));
}

#[test]
fn nothing_that_was_under_way_at_a_backup_grants_a_permit_after_its_restore() {
    let shared = ", shared = true, kept_by = 'machine/0'";
    let (revocable, once) = ("revoked_by = 'park'", "once = true");
    for (limit, place, is_timer) in
        [(revocable, "", true), (revocable, shared, true), (revocable, shared, false), (once, shared, false)]
    {
        let rule = format!("requires = [{{ message = 'drive', after = 'permit', {limit}{place} }}]");
        let mut site = Site::apart(&synchronizer("site", "machine", &rule));
        match is_timer {
            true => site.run(1, &[later("permit", 5000, 500, &[])]),
            false => {
                _ = site.sim.send(
                    site.at[1],
                    &Permit { steps: vec![Step::Spend(300)] },
                    control(900).unbatched(),
                )
            }
        }
        site.sim.run_for(millis(200));
        restore(&mut site);
        // A client that has run on through a restore has its first message refused.
        assert!((0..3).any(|_| site.passes(1, &Chat::default())));
        assert!(!site.passes(1, &Drive::default()), "{rule} {is_timer}");
        assert_eq!(site.state(1).count("permit"), 1, "{rule} {is_timer}");
        assert!(site.passes(1, &Permit::default()) && site.passes(1, &Drive::default()));
    }
}
