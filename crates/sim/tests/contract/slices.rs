//! One step does bounded work, whatever its shard holds. The simulator's steps take no time, so work is counted.

use tidegate_proto::*;

use crate::{lab::*, puppet::QUIET};

const MANY: usize = 12_000;
pub(crate) const HOLDER: u32 = 1;

pub(crate) fn held(deadline: Span) -> Terms {
    Terms { release: Span::secs(100), deadline, ..terms(Priority::Bulk, 0) }
}

/// A client that the lab's audit does not follow.
pub(crate) struct Flooder(pub(crate) ClientId);

impl Flooder {
    pub(crate) fn new(lab: &mut Lab) -> Self {
        let client = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        Self(client)
    }

    pub(crate) fn send(
        &self,
        lab: &mut Lab,
        sender: u32,
        letters: Vec<Letter>,
        how: Together,
        terms: Terms,
    ) -> Ticket {
        lab.with_client(self.0, |client, now| client.send(now, sender, letters, how, terms))
    }

    pub(crate) fn fill(&self, lab: &mut Lab, to: ActorId, count: usize, terms: impl Fn(usize) -> Terms) {
        for at in 0..count {
            let letter = lab.note(to);
            self.send(lab, HOLDER, vec![letter], Together::Independent, terms(at));
            if at % 200 == 199 {
                lab.run_for(ms(10));
            }
        }
        lab.run_for(ms(300));
    }

    pub(crate) fn count(&self, lab: &Lab, wanted: impl Fn(&Report) -> bool) -> usize {
        lab.journal(self.0).reports.iter().filter(|(_, report)| wanted(report)).count()
    }

    pub(crate) fn delivered(&self, lab: &Lab, ticket: Ticket) -> usize {
        self.count(lab, |it| it.ticket == ticket && matches!(it.outcome, Outcome::Delivered(_)))
    }

    fn superseded(&self, lab: &Lab) -> usize {
        self.count(lab, |it| it.outcome == Outcome::Missed(Reason::Superseded))
    }

    fn stop(&self, lab: &mut Lab, actor: ActorId) -> Ticket {
        let stop = lab.stop(actor);
        self.send(lab, HOLDER, vec![stop], Together::Independent, terms(Priority::Safety, 20))
    }
}

/// Runs on for half a second, and gives the most by which a node's counter rose in one step.
fn largest_step(lab: &mut Lab, node: u32, counter: impl Fn(&Counters) -> u64) -> u64 {
    let read = |world: &tidegate_sim::World| counter(&world.status(NodeId(node)).unwrap().counters);
    let (mut last, mut largest) = (read(lab), 0);
    _ = lab.run_until(ms(500), |world| {
        largest = largest.max(read(world) - std::mem::replace(&mut last, read(world)));
        false
    });
    largest
}

/// Kills node 0, and wants its successor to take on the backlog in slices.
#[track_caller]
fn expect_sliced_takeover(lab: &mut Lab, meanwhile: impl FnOnce(&mut Lab)) {
    lab.kill(node(0));
    meanwhile(lab);
    let read = |world: &tidegate_sim::World| {
        (1..3).map(|node| world.status(NodeId(node)).unwrap().counters.peak_backlog).max().unwrap()
    };
    let (mut last, mut largest) = (read(lab), 0);
    _ = lab.run_until(Span::secs(1), |world| {
        largest = largest.max(read(world) - std::mem::replace(&mut last, read(world)));
        false
    });
    assert!(last > MANY as u64 / 2 && largest < MANY as u64 / 3, "{largest} of {last} in one step");
}

fn with_backlog(at: ActorId, test: impl FnOnce(&mut Lab, Flooder)) {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = Flooder::new(lab);
        flooder.fill(lab, at, MANY, |_| held(Span::secs(200)));
        assert_eq!(flooder.count(lab, |it| it.outcome == Outcome::Accepted), MANY);
        test(lab, flooder);
    });
}

#[test]
fn a_message_is_refused_if_a_whole_backlog_would_have_to_be_booked_again_for_it() {
    with_backlog(planner(0, 0), |lab, flooder| {
        let letter = lab.note(planner(0, 0));
        let ticket = flooder.send(lab, HOLDER, vec![letter], Together::Independent, held(Span::secs(150)));
        lab.run_for(ms(300));
        let is_refusal = |it: &Report| matches!(it.outcome, Outcome::Refused(Reason::Overloaded { .. }));
        assert_eq!(flooder.count(lab, |it| it.ticket == ticket && is_refusal(it)), 1);
    });
}

#[test]
fn a_backlog_that_is_all_due_at_about_one_time_is_accepted() {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = Flooder::new(lab);
        flooder.fill(lab, planner(0, 0), MANY, |at| held(Span::secs(200) - Span::micros(60) * at as i64));
        assert_eq!(flooder.count(lab, |it| it.outcome == Outcome::Accepted), MANY);
    });
}

#[test]
fn a_stop_supersedes_its_senders_backlog_in_slices_and_nothing_that_follows_it() {
    with_backlog(carrier(0, 0), |lab, flooder| {
        let (stop, next) = (flooder.stop(lab, carrier(0, 0)), lab.note(carrier(0, 0)));
        let next = flooder.send(lab, HOLDER, vec![next], Together::Independent, held(Span::secs(201)));
        let largest = largest_step(lab, 0, |counters| counters.missed.iter().sum());
        assert!(largest < MANY as u64 / 3, "{largest} in one step");
        assert_eq!((flooder.delivered(lab, stop), flooder.superseded(lab)), (1, MANY));
        lab.run_for(Span::secs(101));
        assert_eq!(flooder.delivered(lab, next), 1);
    });
}

#[test]
fn a_stop_supersedes_a_backlog_that_a_new_leader_has_yet_to_take_on() {
    with_backlog(carrier(0, 0), |lab, flooder| {
        lab.kill(node(0));
        let stop = flooder.stop(lab, carrier(0, 0));
        let largest = largest_step(lab, 1, |counters| counters.peak_backlog);
        assert!(largest < MANY as u64 / 3, "{largest} in one step");
        lab.run_for(Span::secs(2));
        assert_eq!((flooder.delivered(lab, stop), flooder.superseded(lab)), (1, MANY));
    });
}

#[test]
fn a_stop_for_another_actor_does_not_bring_on_its_senders_whole_backlog() {
    with_backlog(carrier(0, 0), |lab, flooder| {
        // It lies at the very end, and must not run after the stop.
        flooder.fill(lab, carrier(0, 1), 1, |_| held(Span::secs(200)));
        let mut stop = Ticket(0);
        expect_sliced_takeover(lab, |lab| stop = flooder.stop(lab, carrier(0, 1)));
        assert_eq!((flooder.delivered(lab, stop), flooder.superseded(lab)), (1, 1));
    });
}

#[test]
fn nor_does_a_provisional_turn_bring_it_on() {
    with_backlog(planner(0, 0), |lab, flooder| {
        let (members, has_run) = lab.slow_group(planner(0, 1), planner(1, 0));
        let group = flooder.send(lab, 0, members, Together::Atomic, control(900));
        lab.await_hold(has_run);
        expect_sliced_takeover(lab, |_| {});
        assert_eq!(flooder.delivered(lab, group), 2);
    });
}

#[test]
fn a_new_leader_takes_on_its_unsettled_sends_in_slices() {
    Lab::new(1, |_| {}).run(|lab| {
        let (to, terms) =
            (Address::Actor(planner(3, 0)), Terms { release: Span::secs(8), ..held(Span::secs(30)) });
        let fan_out = |lab: &mut Lab| {
            let (order, onward) = (lab.note(planner(0, 0)), lab.letter(to, QUIET, 4));
            lab.script(&order, move |turn, _| {
                (0..100).for_each(|_| _ = turn.send([onward.clone()], Together::Independent, terms))
            });
            let sent = lab.send(&order, control(500));
            lab.expect_delivered(&sent);
        };
        (0..MANY / 100).for_each(|_| fan_out(lab));
        lab.run_for(ms(500));
        lab.kill(node(0));
        let (mut last, mut rises) = (lab.footprint(), Vec::new());
        _ = lab.run_until(ms(200), |world| {
            let before = std::mem::replace(&mut last, world.footprint());
            rises.extend(last.growth_since(&before).remove("unsettled"));
            false
        });
        assert!(rises.iter().sum::<u64>() >= MANY as u64, "{rises:?}");
        assert!(rises.iter().all(|&rise| rise < MANY as u64 * 2 / 3), "{rises:?}");
        fan_out(lab);
        lab.run_for(Span::secs(15));
        let delivered = lab.status(NodeId(3)).unwrap().counters.delivered[Priority::Bulk as usize];
        assert_eq!(delivered, MANY as u64 + 100);
    });
}

#[test]
fn a_flood_beside_a_group_is_admitted_in_smaller_slices() {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = Flooder::new(lab);
        let members = vec![lab.note(planner(0, 0)), lab.note(planner(1, 0))];
        flooder.send(lab, 0, members, Together::Atomic, window(5_000, 6_000));
        flooder.fill(lab, planner(0, 0), 1_000, |_| held(Span::secs(200)));
        let burst = (0..4_000).map(|_| lab.note(planner(0, 0))).collect();
        flooder.send(lab, HOLDER, burst, Together::Independent, held(Span::secs(200)));
        let largest = largest_step(lab, 0, |counters| counters.peak_backlog);
        assert!((1..200).contains(&largest), "{largest} in one step");
    });
}

#[test]
fn a_backlog_of_tiny_messages_ends_at_its_limit_and_leaves_room_for_others() {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = Flooder::new(lab);
        flooder.fill(lab, planner(0, 0), 100_000, |_| held(Span::secs(200)));
        let refused =
            flooder.count(lab, |it| matches!(it.outcome, Outcome::Refused(Reason::Overloaded { .. })));
        assert!((1_000..10_000).contains(&refused), "{refused}");
        let other = lab.send_note(planner(0, 1), terms(Priority::Bulk, 1000));
        lab.expect_delivered(&other);
    });
}
