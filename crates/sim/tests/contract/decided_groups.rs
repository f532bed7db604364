//! A decided group is soon forgotten. A new leader takes on its predecessor's decisions a slice at a time.

use tidegate_proto::*;

use crate::{lab::*, step_work::with_planners};

const GROUPS: u32 = 2_000;

fn groups_in_memory(lab: &Lab) -> u64 {
    lab.footprint().growth_since(&Footprint::default()).get("groups").copied().unwrap_or(0)
}

#[test]
fn a_delivered_group_is_forgotten_long_before_its_deadline() {
    for has_takeover in [false, true] {
        Lab::new(1, |_| {}).run(|lab| {
            let members = [0, 1].map(|slot| lab.note(planner(0, slot)));
            lab.send_all(members.to_vec(), Together::Atomic, control(3_600_000));
            lab.run_for(ms(300));
            assert_eq!(groups_in_memory(lab), 1);
            if has_takeover {
                lab.kill(node(0));
            }
            lab.run_for(Span::secs(10));
            assert_eq!(groups_in_memory(lab), 0);
            assert!(members.iter().all(|it| crate::send_ids::turns_of(lab, it) == 1));
        });
    }
}

/// Until the new leader has taken on this many.
fn expect_slices_after_a_kill(lab: &mut Lab, count: u64) {
    lab.kill(node(0));
    let (mut known, limit) = (0, lab.now() + Span::secs(5));
    while known < count {
        assert!(lab.step(limit), "only {known} were taken on");
        let before = std::mem::replace(&mut known, groups_in_memory(lab));
        assert!(known <= before + 512, "one step went from {before} to {known}");
    }
}

#[test]
fn no_step_takes_on_all_decided_groups_and_all_are_forgotten_in_the_end() {
    for fails in [false, true] {
        with_planners(GROUPS * 2, |_| {}).run(|lab| {
            let groups =
                Vec::from_iter((0..GROUPS).map(|at| [0, GROUPS].map(|slot| lab.note(planner(0, at + slot)))));
            for burst in groups.chunks(25) {
                for members in burst {
                    if fails {
                        lab.script(&members[1], |_, _| std::panic::resume_unwind(Box::new("scripted")));
                    }
                    let (client, letters) = (lab.client, members.to_vec());
                    lab.with_client(client, |it, now| {
                        it.send(now, 1, letters, Together::Atomic, control(30_000))
                    });
                }
                lab.run_for(ms(5));
            }
            lab.run_for(ms(500));
            let Counters { delivered, missed, .. } = lab.status(NodeId(0)).unwrap().counters;
            assert_eq!(
                if fails { missed } else { delivered }[Priority::Control as usize],
                u64::from(GROUPS) * 2
            );
            assert_eq!(groups_in_memory(lab), GROUPS.into());
            expect_slices_after_a_kill(lab, GROUPS.into());
            // A new leader does not know who has heard of an abort.
            lab.run_for(Span::secs(if fails { 31 } else { 5 }));
            assert_eq!(groups_in_memory(lab), 0);
            assert!(
                groups.iter().flatten().all(|it| crate::send_ids::turns_of(lab, it) == usize::from(!fails))
            );
        });
    }
}

#[test]
fn a_failed_group_is_forgotten_long_before_its_deadline() {
    for is_refused in [false, true] {
        Lab::new(1, |_| {}).run(|lab| {
            for _ in 0..20 {
                let mut members = [0, 1, 3].map(|home| lab.note(planner(home, 0)));
                match is_refused {
                    true => members[1].kind = crate::puppet::UNKNOWN,
                    false => lab.script(&members[1], |_, _| std::panic::resume_unwind(Box::new("scripted"))),
                }
                let sent = lab.send_all(members.into(), Together::Atomic, control(3_600_000));
                assert!(lab.outcomes(&sent).iter().all(|it| matches!(it, Outcome::Refused(_)) == is_refused));
            }
            assert!(groups_in_memory(lab) > 0);
            lab.run_for(Span::secs(5));
            assert_eq!(groups_in_memory(lab), 0);
        });
    }
}
