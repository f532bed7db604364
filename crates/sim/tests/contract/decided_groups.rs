//! A delivered group is soon forgotten. A new leader takes on its predecessor's other decisions a slice at a time.

use tidegate_proto::*;

use crate::lab::*;

const GROUPS: u64 = 2_000;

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

#[test]
fn no_step_takes_on_all_decided_groups_and_all_are_forgotten_in_the_end() {
    Lab::new(1, |_| {}).run(|lab| {
        for _ in 0..GROUPS {
            let members = [0, 1].map(|slot| lab.note(planner(0, slot)));
            // Only a group that has failed is kept until its deadline.
            lab.script(&members[1], |_, _| std::panic::resume_unwind(Box::new("scripted")));
            lab.send_all(members.into(), Together::Atomic, control(30_000));
            lab.run_for(ms(5));
        }
        lab.run_for(Span::secs(1));
        assert_eq!(groups_in_memory(lab), GROUPS);
        lab.kill(node(0));
        let (mut known, limit) = (0, lab.now() + Span::secs(5));
        while known < GROUPS {
            assert!(lab.step(limit), "only {known} were taken on");
            let before = std::mem::replace(&mut known, groups_in_memory(lab));
            assert!(known <= before + 512, "one step went from {before} to {known}");
        }
        lab.run_for(Span::secs(31));
        assert_eq!(groups_in_memory(lab), 0);
    });
}
