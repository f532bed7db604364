//! Single edits of rules that remember something, each made by `apply` and by a full stop.
//!
//! `A` is the message that a rule holds, `B` its `after`, and `C` its `until`, `revoked_by` or `expect`.

mod single_use;

use tidegate_proto::{NodeId, Outcome, Peer, Reason, Span, rules::Rules};

use crate::{
    Context,
    record::{ALARM_NOTES, Way},
    stage::*,
    trial::Trial,
};

const LOCAL: &str = "";
const SHARED: &str = ", shared = true, kept_by = 'a2'";
const LANE: &str = "message = 'A', after = 'B', until = 'C'";
const PERMIT: &str = "message = 'A', after = 'B', revoked_by = 'C'";

fn rule(name: &str, scope: &[u32], form: &str, keys: &str) -> String {
    let scope = Vec::from_iter(scope.iter().map(|n| format!("a{n}")));
    format!("[[synchronizer]]\nname = '{name}'\nscope = {scope:?}\n{form} = {{ {keys}, key = 'key' }}\n")
}

fn compile(text: &str) -> Rules {
    tidegate_rules::compile(text, &cluster(), &catalogue()).unwrap().rules
}

struct Yard {
    trial: Trial,
    rules: Rules,
    by_apply: bool,
    senders: u32,
}

/// Tells the story twice, in yards that start with this file.
fn each_way(file: &str, story: impl Fn(&mut Yard)) {
    for by_apply in [true, false] {
        let _context = Context(format!("by_apply: {by_apply}\n{file}"));
        let rules = compile(file);
        story(&mut Yard { trial: Trial::new(1, rules.clone()), rules, by_apply, senders: 0 });
    }
}

impl Yard {
    fn wait(&mut self, millis: i64) {
        self.trial.world.run_for(Span::millis(millis));
    }

    /// Each message has a sender of its own, so none waits behind another.
    fn post(&mut self, message: (u32, &'static str, u32), times: (i64, i64)) -> usize {
        self.senders += 1;
        self.trial.post_as(self.senders, Way::Single, vec![message], times)
    }

    fn is_delivered(&self, note: usize) -> bool {
        matches!(self.trial.outcome(note), Outcome::Delivered(_))
    }

    fn passes(&mut self, actor: u32, kind: &'static str, key: u32) -> bool {
        let note = self.post((actor, kind, key), (0, 100));
        self.wait(150);
        let outcome = self.trial.outcome(note);
        assert!(
            matches!(outcome, Outcome::Delivered(_) | Outcome::Missed(Reason::Constraint { .. })),
            "{outcome:?}"
        );
        self.is_delivered(note)
    }

    fn edit(&mut self, file: &str) {
        self.edit_beside(file, |yard| yard.wait(2));
    }

    /// `work` must let some time pass.
    fn edit_beside(&mut self, file: &str, mut work: impl FnMut(&mut Self)) {
        let new = compile(file);
        (0..20).for_each(|_| work(self));
        if self.by_apply {
            self.step(self.rules.alongside(&new).unwrap(), &mut work);
            self.step(new.clone(), &mut work);
        } else {
            self.trial.restart_all(new.clone());
        }
        self.rules = new;
        self.trial.recover();
    }

    fn step(&mut self, rules: Rules, mut work: impl FnMut(&mut Self)) {
        self.trial.world.set_rules(rules);
        for node in self.trial.world.nodes() {
            self.trial.world.renew_rules(node);
            (0..10).for_each(|_| work(self));
        }
        let limit = self.trial.world.now() + Span::secs(10);
        while !self.trial.world.have_taken_rules() {
            assert!(self.trial.world.now() < limit, "a leader kept its old rules");
            work(self);
        }
    }

    fn alarms(&self) -> usize {
        self.trial.cast.backstage().record.runs.iter().filter(|run| run.note == ALARM_NOTES).count()
    }
}

#[test]
fn members_that_are_reordered_are_never_grouped_with_their_like() {
    let tandem = |members: [&str; 2]| {
        let [first, second] = members.map(|to| format!("{{ kind = 'M', to = [{to}] }}"));
        rule(
            "tandem",
            &[0, 1, 2, 3, 4, 5],
            "atomic",
            &format!("members = [{first}, {second}], within = '80ms'"),
        )
    };
    let (rigs, cart) = ("'a0', 'a1', 'a3', 'a4', 'a5'", "'a2'");
    each_way(&tandem([rigs, cart]), |yard| {
        let waiting = (0..12).flat_map(|key| [0, 1, 3, 4, 5].map(|rig| (rig, MEMBER, key)));
        let hoists = Vec::from_iter(waiting.map(|message| yard.post(message, (0, 4000))));
        yard.edit(&tandem([cart, rigs]));
        yard.wait(4000);
        assert!(!hoists.into_iter().any(|note| yard.is_delivered(note)));
        let rig = yard.post((0, MEMBER, 0), (0, 100));
        assert!(yard.passes(2, MEMBER, 0) && yard.is_delivered(rig));
    });
}

#[test]
fn a_group_that_was_gathered_before_a_full_stop_is_held_to_the_new_file() {
    let group =
        |scope, within| rule("pair", scope, "ordered", &format!("members = ['M', 'M'], within = '{within}'"));
    for (new, counts) in
        [(group(&[0, 3], "9s"), true), (group(&[0, 3], "50ms"), false), (group(&[0, 4], "9s"), false)]
    {
        let mut trial = Trial::new(1, compile(&group(&[0, 3], "8s")));
        let notes =
            [0, 3].map(|actor| trial.post_as(actor, Way::Single, vec![(actor, MEMBER, 0)], (0, 8000)));
        let cast = trial.cast.clone();
        let has_begun = |_: &mut _| cast.backstage().record.runs.iter().any(|run| run.is(MEMBER));
        assert!(trial.world.run_until(Span::secs(1), has_begun));
        trial.world.nodes().for_each(|node| trial.world.kill(Peer::Node(node)));
        trial.world.run_for(Span::millis(100));
        trial.restart_all(compile(&new));
        trial.world.run_for(Span::secs(10));
        assert_eq!(
            notes.map(|note| matches!(trial.outcome(note), Outcome::Delivered(_))),
            [counts; 2],
            "{new}"
        );
    }
}

#[test]
fn no_closing_is_lost_while_an_interlock_is_split() {
    for (first, second) in [(SHARED, SHARED), (LOCAL, SHARED), (SHARED, LOCAL), (LOCAL, LOCAL)] {
        let lane = |name, scope, sharing| rule(name, scope, "interlock", &format!("{LANE}{sharing}"));
        each_way(&lane("all", &[0, 3], first), |yard| {
            let mut closings = Vec::new();
            yard.edit_beside(&(lane("all", &[3], first) + &lane("own", &[0], second)), |yard| {
                closings.push(yard.post((0, "B", closings.len() as u32), (0, 100)));
                yard.wait(4);
            });
            let closed = Vec::from_iter((0..).zip(closings).filter(|&(_, note)| yard.is_delivered(note)));
            let drives = Vec::from_iter(closed.iter().map(|&(key, _)| yard.post((0, "A", key), (0, 200))));
            yard.wait(300);
            assert!(!drives.into_iter().any(|note| yard.is_delivered(note)));
            assert!(yard.passes(0, "C", closed[0].0) && yard.passes(0, "A", closed[0].0));
        });
    }
}

#[test]
fn a_rule_that_is_split_off_holds_whatever_the_edit_lets_the_first_allow() {
    for sharing in [LOCAL, SHARED] {
        let interlock = |keys: &str| ("interlock", format!("message = 'A', after = 'B', {keys}{sharing}"));
        let separation =
            |time| ("separation", format!("message = 'A', after = 'B', at_least = '{time}'{sharing}"));
        for ((form, strict), (_, loose)) in [
            (interlock("until = 'C'"), interlock("until = 'D'")),
            (interlock("until = 'C', at_most = 1"), interlock("until = 'C', at_most = 5")),
            (separation("60s"), separation("60s")),
            (separation("60s"), separation("1ms")),
        ] {
            for rest in [&[1][..], &[0, 1]] {
                each_way(&rule("all", &[0, 1], form, &strict), |yard| {
                    assert!(yard.passes(0, "B", 0));
                    yard.edit(&(rule("all", rest, form, &loose) + &rule("own", &[0], form, &strict)));
                    assert!(yard.passes(0, "D", 0) && !yard.passes(0, "A", 0), "{loose} at {rest:?}");
                });
            }
        }
    }
}

#[test]
fn an_edit_that_splits_nothing_applies_to_keys_that_are_closed() {
    for sharing in [LOCAL, SHARED] {
        let zone = rule(
            "zone",
            &[0, 1],
            "interlock",
            &format!("message = 'A', after = 'B', until = ['C', 'D'], at_most = 9{sharing}"),
        );
        let lane = |keys| {
            rule("lane", &[0, 1], "interlock", &format!("message = 'A', after = 'B', {keys}{sharing}"))
                + &zone
        };
        each_way(&lane("until = 'C', at_most = 1"), |yard| {
            assert!(yard.passes(0, "B", 0) && !yard.passes(0, "A", 0));
            yard.edit(&lane("until = 'D', at_most = 2"));
            assert!(yard.passes(0, "A", 0) && yard.passes(0, "B", 0));
            assert!(yard.passes(0, "C", 0) && !yard.passes(0, "A", 0));
            assert!(yard.passes(0, "D", 0) && yard.passes(0, "A", 0));
        });
    }
}

#[test]
fn a_wider_scope_is_held_by_the_places_that_were_taken() {
    let lane = |name, scope| rule(name, scope, "interlock", &format!("{LANE}, at_most = 2{SHARED}"));
    for (scope, is_renamed) in [(&[0, 1, 3][..], false), (&[0, 3], false), (&[0, 3], true)] {
        each_way(&lane("lane", &[0, 1]), |yard| {
            assert!(yard.passes(0, "B", 0));
            yard.edit(&lane("lane", scope));
            if is_renamed {
                yard.edit(&lane("renamed", scope));
            }
            assert!(yard.passes(3, "B", 0) && !yard.passes(3, "A", 0));
            assert!(yard.passes(0, "C", 0) && yard.passes(3, "A", 0));
        });
    }
}

#[test]
fn an_actor_frees_the_place_that_it_took_under_an_edit_that_was_withdrawn() {
    let lane = |scope| compile(&rule("lane", scope, "interlock", &format!("{LANE}{SHARED}")));
    let rules = lane(&[0]);
    let mut yard = Yard { trial: Trial::new(1, rules.clone()), rules, by_apply: true, senders: 0 };
    yard.step(lane(&[0]).alongside(&lane(&[0, 3])).unwrap(), |yard| yard.wait(2));
    assert!(yard.passes(3, "B", 0));
    yard.step(lane(&[0]), |yard| yard.wait(2));
    assert!(!yard.passes(0, "A", 0) && yard.passes(3, "C", 0) && yard.passes(0, "A", 0));
}

#[test]
fn an_actor_that_has_left_a_shared_interlock_frees_no_place_that_was_taken_since() {
    let lane = |scope| {
        rule("lane", scope, "interlock", &format!("{LANE}, at_most = 2, paired_by = '@anyone'{SHARED}"))
    };
    each_way(&lane(&[0, 3]), |yard| {
        assert!(yard.passes(0, "B", 0) && yard.passes(3, "B", 1) && yard.passes(3, "B", 1));
        yard.edit(&lane(&[0]));
        // The outsider only passes through key 0.
        assert!(yard.passes(3, "B", 0) && yard.passes(3, "C", 0));
        assert!(yard.passes(0, "B", 0) && !yard.passes(0, "A", 0));
        // It had filled key 1.
        assert!(!yard.passes(0, "A", 1) && yard.passes(3, "C", 1) && yard.passes(0, "A", 1));
        // It never had a place in key 2.
        assert!(yard.passes(0, "B", 2) && yard.passes(0, "B", 2));
        assert!(yard.passes(3, "C", 2) && !yard.passes(0, "A", 2));
    });
}

#[test]
fn a_permit_is_used_once_while_its_limits_are_edited() {
    for sharing in [LOCAL, SHARED] {
        let lock = |more| rule("lock", &[0, 3], "requires", &format!("{PERMIT}, once = true{more}{sharing}"));
        each_way(&lock(""), |yard| {
            let mut lifts = Vec::new();
            yard.edit_beside(&lock(", at_least = '30ms'"), |yard| {
                let key = lifts.len() as u32;
                let actor = key % 2 * 3;
                yard.post((actor, "B", key), (0, 300));
                // A rule on one actor hears late only of a member of a group.
                let first = if sharing == LOCAL {
                    let note = yard.trial.cast.backstage().next_note();
                    let way = Way::Group { notes: note..note + 2, ordered: false };
                    yard.trial.post_as(
                        yard.senders,
                        way,
                        vec![(actor, "A", key), (4 - actor, "D", key)],
                        (0, 300),
                    )
                } else {
                    yard.post((actor, "A", key), (0, 300))
                };
                lifts.push((first, actor));
                yard.wait(1);
            });
            let lifted = Vec::from_iter((0..).zip(lifts).filter(|&(_, (note, _))| yard.is_delivered(note)));
            let again = Vec::from_iter(
                lifted.iter().map(|&(key, (_, actor))| yard.post((actor, "A", key), (0, 300))),
            );
            yard.wait(400);
            assert!(!again.is_empty() && !again.into_iter().any(|note| yard.is_delivered(note)));
        });
    }
}

#[test]
fn nothing_runs_without_a_permit_while_a_shared_requires_is_split() {
    let lock = |name, message, owner| {
        let keys = format!("message = {message}, after = 'B', shared = true, kept_by = '{owner}'");
        rule(name, &[0, 3], "requires", &keys)
    };
    each_way(&lock("all", "['A', 'D']", "a2"), |yard| {
        let mut lifts = Vec::new();
        yard.edit_beside(&(lock("all", "'D'", "a2") + &lock("own", "'A'", "a5")), |yard| {
            lifts.push(yard.post((0, "A", 0), (0, 50)));
            yard.wait(3);
        });
        assert!(!lifts.into_iter().any(|note| yard.is_delivered(note)));
        assert!(yard.passes(3, "B", 0) && yard.passes(0, "A", 0));
    });
}

#[test]
fn a_permit_that_was_sent_before_a_revocation_is_void_under_any_new_rule() {
    let lock = |name, scope, keys: &str| rule(name, scope, "requires", keys);
    let (local, shared) = (lock("lock", &[0], PERMIT), lock("lock", &[0], &format!("{PERMIT}{SHARED}")));
    let unrevoked = lock("lock", &[0], "message = 'A', after = 'B'");
    let by_another = lock("lock", &[0], "message = 'A', after = 'D', revoked_by = 'C'");
    let (elsewhere, renamed) = (lock("lock", &[1], PERMIT), lock("renamed", &[0], PERMIT));
    for files in [
        &[&shared, &local][..],
        &[&local, &shared],
        &[&unrevoked, &local],
        &[&elsewhere, &local],
        &[&by_another, &local],
        &[&shared, &local, &renamed],
    ] {
        each_way(files[0], |yard| {
            let old = yard.post((0, "B", 0), (8000, 9000));
            yard.wait(50);
            assert!(yard.passes(0, "C", 0));
            files[1..].iter().for_each(|file| yard.edit(file));
            yard.wait(9000);
            // The new rule has not heard the revocation, and knows only that there may have been one.
            let unknown = Reason::PastUnknown {
                rule: format!("{}/requires", ["lock", "renamed"][files.len() - 2]).into(),
            };
            assert_eq!(yard.trial.outcome(old), Outcome::Missed(unknown));
            assert!(!yard.passes(0, "A", 0) && yard.passes(0, "B", 0) && yard.passes(0, "A", 0));
        });
    }
}

#[test]
fn an_edit_revokes_no_permit_of_a_rule_that_it_leaves_alone_or_only_renames() {
    let other = rule("other", &[0], "requires", "message = 'A', after = 'D', revoked_by = 'E'");
    for name in ["lock", "renamed"] {
        each_way(&rule("lock", &[0], "requires", PERMIT), |yard| {
            let permit = yard.post((0, "B", 0), (5000, 6000));
            yard.edit(&(rule(name, &[0], "requires", PERMIT) + &other));
            yard.wait(6000);
            assert!(yard.is_delivered(permit));
        });
    }
}

#[test]
fn a_watchdog_that_is_split_raises_one_alarm_unless_it_is_answered() {
    for (sharing, is_answered) in [(LOCAL, false), (LOCAL, true), (SHARED, false), (SHARED, true)] {
        let alarm =
            format!("{{ send = 'Alarm', with = {{ note = {ALARM_NOTES} }}, to = 'a5', deadline = '50ms' }}");
        let dog = |name, scope, within| {
            let keys =
                format!("after = 'B', expect = 'C', within = '{within}', otherwise = {alarm}{sharing}");
            rule(name, scope, "demand", &keys)
        };
        for rest in ["6s", "1h"] {
            each_way(&dog("all", &[0, 1], "6s"), |yard| {
                assert!(yard.passes(0, "B", 0));
                yard.edit(&(dog("all", &[1], rest) + &dog("own", &[0], "6s")));
                assert!(yard.alarms() == 0 && (!is_answered || yard.passes(0, "C", 0)));
                yard.wait(6000);
                assert_eq!(yard.alarms(), usize::from(!is_answered));
            });
        }
    }
}

#[test]
fn an_until_from_before_a_second_place_does_not_free_it_once_at_most_is_removed() {
    for sharing in [LOCAL, SHARED] {
        let lane = |more| rule("lane", &[0], "interlock", &format!("{LANE}{more}{sharing}"));
        each_way(&lane(", at_most = 1"), |yard| {
            // The last `until` comes long after the edit, and the others before it and during it.
            let keys = 0..200;
            for (kind, release) in [("B", None), ("C", Some(1400)), ("B", None)] {
                for key in keys.clone() {
                    let release = release.map_or(0, |first| if key == keys.end - 1 { 6000 } else { first });
                    yard.post((0, kind, key), (release, release + 300));
                    yard.wait(2);
                }
                yard.wait(300);
            }
            yard.edit(&lane(""));
            yard.wait(6000);
            let drives = Vec::from_iter(keys.map(|key| yard.post((0, "A", key), (0, 300))));
            yard.wait(400);
            assert!(!drives.into_iter().any(|note| yard.is_delivered(note)));
            assert!(yard.passes(0, "C", 199) && yard.passes(0, "A", 199));
        });
    }
}

#[test]
fn an_actor_that_has_left_a_shared_demand_does_not_meet_it() {
    let alarm =
        format!("{{ send = 'Alarm', with = {{ note = {ALARM_NOTES} }}, to = 'a5', deadline = '50ms' }}");
    let keys = format!("after = 'B', expect = 'C', within = '6s', otherwise = {alarm}{SHARED}");
    each_way(&rule("dog", &[0, 1], "demand", &keys), |yard| {
        assert!(yard.passes(0, "B", 0));
        yard.edit(&rule("dog", &[0], "demand", &keys));
        assert!(yard.passes(1, "C", 0));
        yard.wait(6000);
        assert_eq!(yard.alarms(), 1);
    });
}

#[test]
fn a_revocation_holds_after_its_rule_is_recast_as_an_interlock_until_that_rule_is_forgotten() {
    for (first, second) in [(SHARED, SHARED), (LOCAL, SHARED), (SHARED, LOCAL), (LOCAL, LOCAL)] {
        let permit = |scope, message| {
            rule(
                "permit",
                scope,
                "requires",
                &format!("message = {message}, after = 'C', revoked_by = 'B'{first}"),
            )
        };
        let lane = rule("lane", &[0], "interlock", &format!("{LANE}{second}"));
        for rest in [String::new(), permit(&[1], "['A', 'D']"), permit(&[0, 1], "'D'")] {
            each_way(&permit(&[0, 1], "['A', 'D']"), |yard| {
                assert!(yard.passes(0, "B", 0) && yard.passes(0, "B", 1));
                yard.edit(&format!("{rest}{lane}"));
                assert!(!yard.passes(0, "A", 0), "{rest}");
                assert!(yard.passes(0, "C", 0) && yard.passes(0, "A", 0) && !yard.passes(0, "A", 1));
                yard.edit(&format!("forget = 'permit/requires'\n{lane}"));
                assert!(yard.passes(0, "A", 1));
            });
        }
    }
}

#[test]
fn a_requires_ends_at_once_beside_an_interlock_that_has_heard_the_same_turns() {
    for sharing in [LOCAL, SHARED] {
        let permit = rule(
            "permit",
            &[0],
            "requires",
            &format!("message = 'A', after = 'D', revoked_by = 'B'{sharing}"),
        );
        let lane = rule("lane", &[0], "interlock", LANE);
        each_way(&(permit + &lane), |yard| {
            yard.edit(&lane);
            assert!(yard.passes(0, "A", 0));
        });
    }
}

#[test]
fn a_wait_holds_after_it_is_recast_as_a_separation_and_then_ends() {
    for sharing in [LOCAL, SHARED] {
        let permit = |more| rule("permit", &[0], "requires", &format!("{PERMIT}{more}{sharing}"));
        let pause = rule("pause", &[0], "separation", "message = 'A', after = 'B', at_least = '5s'");
        for rest in [String::new(), permit("")] {
            each_way(&permit(", at_least = '9s'"), |yard| {
                assert!(yard.passes(0, "B", 0));
                yard.edit(&format!("{rest}{pause}"));
                assert!(!yard.passes(0, "A", 0), "{rest}");
                yard.wait(6500);
                assert!(yard.passes(0, "A", 0), "{rest}");
            });
        }
    }
}

#[test]
fn a_new_version_of_a_shared_rule_does_not_wait_for_a_zone_that_it_does_not_name() {
    let lane = |more| compile(&rule("lane", &[0, 1], "interlock", &format!("{LANE}{more}{SHARED}")));
    let rules = lane("");
    let mut yard = Yard { trial: Trial::new(1, rules.clone()), rules, by_apply: false, senders: 0 };
    assert!(yard.passes(0, "B", 0));
    yard.trial.restart_all(lane(", at_most = 1"));
    (3..6).for_each(|node| yard.trial.world.kill(Peer::Node(NodeId(node))));
    yard.wait(5000);
    assert!(yard.passes(1, "A", 1) && !yard.passes(1, "A", 0));
}

#[test]
fn an_until_that_only_the_counting_file_has_does_not_free_every_place() {
    for sharing in [LOCAL, SHARED] {
        let lane =
            |keys| rule("lane", &[0], "interlock", &format!("message = 'A', after = 'B', {keys}{sharing}"));
        each_way(&lane("until = 'C'"), |yard| {
            assert!(yard.passes(0, "B", 0) && yard.passes(0, "B", 0));
            yard.edit(&lane("until = 'D', at_most = 1"));
            assert!(yard.passes(0, "D", 0) && !yard.passes(0, "A", 0));
            assert!(yard.passes(0, "C", 0) && yard.passes(0, "A", 0));
        });
    }
}

#[test]
fn a_new_kind_of_permit_from_before_a_revocation_is_void_in_the_first_step() {
    let lock = |keys| compile(&rule("lock", &[0], "requires", keys));
    let rules = lock("message = 'A', after = 'D', revoked_by = 'C'");
    let mut yard = Yard { trial: Trial::new(1, rules.clone()), rules, by_apply: true, senders: 0 };
    let old = yard.post((0, "B", 0), (3000, 4000));
    yard.wait(50);
    assert!(yard.passes(0, "C", 0));
    yard.step(yard.rules.alongside(&lock(PERMIT)).unwrap(), |yard| yard.wait(2));
    yard.wait(4000);
    assert_eq!(
        yard.trial.outcome(old),
        Outcome::Missed(Reason::PastUnknown { rule: "lock/requires".into() })
    );
}
