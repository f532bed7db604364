//! A backlog that cannot run takes neither its neighbours' time nor its leader's.

use tidegate_proto::*;
use tidegate_sim::Rng;

use crate::{
    lab::*,
    open::{has_expired, is_delivered, is_overloaded},
    puppet::BUSY,
    ruled_backlogs::{send, under},
    slices::Flooder,
    step_work::expect_steps_within,
};

/// A rule holds 1 s of bulk, which is due in 3 s, at carrier 0. Gives a second client, 100 ms into that time.
fn beside_held_bulk() -> (Lab, Flooder) {
    let mut lab = under("requires = { message = 'work', after = 'enter' }", Span::micros(20));
    lab.expects_floods = true;
    let (flooder, urgent) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    send(&mut lab, &flooder, carrier(0, 1), "enter", control(100));
    for at in 0..10_000 {
        send(&mut lab, &flooder, carrier(0, 0), "work", terms(Priority::Bulk, 3_000 - at / 100));
        if at % 100 == 99 {
            lab.run_for(ms(1));
        }
    }
    (lab, urgent)
}

#[test]
fn bulk_that_waits_for_a_rule_leaves_an_idle_shard_open_to_control() {
    let (mut lab, urgent) = beside_held_bulk();
    for _ in 0..56 {
        send(&mut lab, &urgent, carrier(0, 1), "leave", control(100));
        lab.run_for(ms(50));
    }
    assert!(urgent.count(&lab, is_delivered) >= 20, "control did not pass at first");
    assert_eq!(urgent.count(&lab, is_overloaded), 0);
}

#[test]
fn bulk_that_a_rule_frees_late_takes_no_time_from_accepted_control() {
    let (mut lab, urgent) = beside_held_bulk();
    lab.run_for(ms(100));
    send(&mut lab, &urgent, carrier(0, 0), "enter", window(2_200, 2_700));
    (0..2_000).for_each(|_| _ = send(&mut lab, &urgent, carrier(0, 1), "work", window(2_300, 2_850)));
    lab.run_for(Span::secs(3));
    assert_eq!(urgent.count(&lab, has_expired), 0);
}

#[test]
fn a_permit_for_one_message_does_not_wake_all_that_wait() {
    let mut lab = under("requires = { message = 'leave', after = 'enter', once = true }", Span::micros(20));
    let (flooder, permitter) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    let waits = lab.letter(Address::Actor(carrier(0, 0)), Kind(name_hash("leave")), 4);
    for sender in 0..45_000 {
        flooder.send(
            &mut lab,
            sender,
            vec![waits.clone()],
            Together::Independent,
            terms(Priority::Bulk, 60_000),
        );
        if sender % 200 == 199 {
            lab.run_for(ms(10));
        }
    }
    lab.run_for(ms(500));
    expect_steps_within(&mut lab, ms(100), 30_000);
    send(&mut lab, &permitter, carrier(0, 0), "enter", control(100));
    expect_steps_within(&mut lab, ms(100), 30_000);
}

#[test]
fn bulk_behind_a_hung_handler_leaves_an_idle_shard_open_to_control() {
    let mut lab = Lab::new(1, |_| {});
    let (flooder, urgent) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    let hung = lab.work(carrier(0, 0), Span::micros(20), Span::secs(36_000));
    flooder.send(&mut lab, 0, vec![hung], Together::Independent, control(4_000));
    lab.run_for(ms(50));
    let bulk = lab.letter(Address::Actor(carrier(0, 0)), BUSY, 4);
    for sender in 1..400 {
        flooder.send(
            &mut lab,
            sender,
            vec![bulk.clone(); 40],
            Together::Independent,
            terms(Priority::Bulk, 3_000),
        );
    }
    for _ in 0..60 {
        let letter = lab.note(carrier(0, 1));
        urgent.send(&mut lab, 0, vec![letter], Together::Independent, control(100));
        lab.run_for(ms(50));
    }
    lab.run_for(ms(100));
    assert_eq!(urgent.count(&lab, is_delivered), 60);
}

/// Sends carrier 0 one `leave` from each of this many senders. The later ones are due sooner.
fn crowd(lab: &mut Lab, by: &Flooder, count: u32) -> Vec<Ticket> {
    let leave = lab.letter(Address::Actor(carrier(0, 0)), Kind(name_hash("leave")), 4);
    let within = |sender| terms(Priority::Bulk, 200_000 - 20 * i64::from(sender));
    let tickets = (0..count)
        .map(|it| by.send(lab, it, vec![leave.clone()], Together::Independent, within(it)))
        .collect();
    lab.run_for(ms(200));
    tickets
}

#[test]
fn each_permit_goes_to_the_waiter_that_is_due_first() {
    let mut lab = under("requires = { message = 'leave', after = 'enter', once = true }", Span::micros(20));
    let (flooder, permitter) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    for (served, &ticket) in crowd(&mut lab, &flooder, 150).iter().rev().enumerate() {
        send(&mut lab, &permitter, carrier(0, 0), "enter", control(40));
        lab.run_for(ms(600));
        assert_eq!((flooder.delivered(&lab, ticket), flooder.count(&lab, is_delivered)), (1, served + 1));
    }
}

#[test]
fn time_alone_lets_a_whole_crowd_through() {
    for rule in [
        "separation = { message = 'leave', after = 'leave', at_least = '2ms' }",
        "requires = { message = 'leave', after = 'enter', at_least = '1s' }",
    ] {
        let mut lab = under(rule, Span::micros(20));
        let (flooder, permitter) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
        crowd(&mut lab, &flooder, 1_000);
        send(&mut lab, &permitter, carrier(0, 0), "enter", control(40));
        lab.run_for(Span::secs(5));
        assert_eq!(flooder.count(&lab, is_delivered), 1_000, "{rule}");
    }
}

/// A rule holds a random backlog at carrier 0 until a random time, beside steady and held control for carrier 1.
fn hold_and_free(seed: u64) {
    let mut dice = Rng::with_seed(seed);
    let mut below = |end: i64| dice.i64(0..end);
    let more = ["", ", shared = true", ", at_least = '50ms'", ", within = '300ms'"][seed as usize % 4];
    let elsewhere = "requires = { message = 'retire', after = 'leave' }";
    let own = "[[synchronizer]]\nname = 'own'\nscope = 'Equipment-0-0'";
    let rules = format!("{elsewhere}\n{own}\nrequires = {{ message = 'work', after = 'enter'{more} }}");
    let mut lab = under(&rules, Span::micros(20));
    let (flooder, urgent) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    let (work, senders) = (
        lab.letter(Address::Actor(carrier(0, 0)), Kind(name_hash("work")), 4),
        [1, 30, 1_500][below(3) as usize],
    );
    let (priority, freed, released) =
        ([Priority::Normal, Priority::Bulk][below(2) as usize], 20 + below(80), 300 + below(300));
    for round in 0..110 {
        for at in (0..400).filter(|_| round < 10) {
            let within = terms(priority, 1_100 - 10 * round);
            flooder.send(
                &mut lab,
                ((round * 400 + at) % senders) as u32,
                vec![work.clone()],
                Together::Independent,
                within,
            );
        }
        for _ in (0..200).filter(|_| (10..15).contains(&round)) {
            let letter = lab.letter(Address::Actor(carrier(0, 2)), work.kind, 4);
            urgent.send(&mut lab, 1, vec![letter], Together::Independent, window(released, 1_020));
        }
        if round == freed {
            send(&mut lab, &urgent, carrier(0, 0), "enter", control(200));
        }
        send(&mut lab, &urgent, carrier(0, 1), "work", control(100));
        lab.run_for(ms(10));
    }
    lab.run_for(Span::secs(1));
    assert_eq!((urgent.count(&lab, is_overloaded), urgent.count(&lab, has_expired)), (0, 0), "seed {seed}");
    assert!(urgent.count(&lab, is_delivered) >= 1_110, "seed {seed}");
}

#[test]
fn control_is_neither_refused_nor_missed_wherever_a_backlog_is_freed() {
    let end = std::env::var("HELD_SEEDS").map_or(4, |count| count.parse().unwrap());
    (0..end).for_each(hold_and_free);
}

/// Offers carrier 1 more bulk than its worker can run, for this many hundredths of a second.
fn flood(lab: &mut Lab, kind: Kind, rounds: usize) {
    let (flooder, work) = (Flooder::new(lab), lab.letter(Address::Actor(carrier(0, 1)), kind, 4));
    for _ in 0..rounds {
        flooder.send(lab, 0, vec![work.clone(); 150], Together::Independent, terms(Priority::Bulk, 300));
        lab.run_for(ms(10));
    }
}

/// Gives a client whose `work` a rule holds at carrier 0, and another.
fn with_carrier_0_closed() -> (Lab, Flooder, Flooder) {
    let mut lab = under("requires = { message = 'work', after = 'enter' }", Span::micros(20));
    let (holder, permitter) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    send(&mut lab, &permitter, carrier(0, 1), "enter", control(100));
    (lab, holder, permitter)
}

#[test]
fn freed_control_has_its_time_back_before_later_bulk_can_take_it() {
    for senders in [1, 5_000] {
        let (mut lab, holder, permitter) = with_carrier_0_closed();
        let work = lab.letter(Address::Actor(carrier(0, 0)), Kind(name_hash("work")), 4);
        for at in 0..5_000 {
            holder.send(&mut lab, at % senders, vec![work.clone()], Together::Independent, control(3_000));
        }
        send(&mut lab, &permitter, carrier(0, 0), "enter", window(800, 900));
        flood(&mut lab, work.kind, 320);
        assert_eq!(holder.count(&lab, is_delivered), 5_000, "{senders} senders");
    }
}

#[test]
fn freed_bulk_keeps_the_deadline_that_control_has_lent_it() {
    let (mut lab, holder, permitter) = with_carrier_0_closed();
    let work = lab.letter(Address::Actor(carrier(0, 0)), Kind(name_hash("work")), 4);
    for _ in 0..200 {
        holder.send(
            &mut lab,
            0,
            vec![work.clone(); 100],
            Together::Independent,
            terms(Priority::Bulk, 60_000),
        );
        lab.run_for(ms(2));
    }
    lab.run_for(ms(1_000));
    let urgent = send(&mut lab, &holder, carrier(0, 0), "leave", control(3_000));
    send(&mut lab, &permitter, carrier(0, 0), "enter", window(60, 100));
    lab.run_for(ms(600));
    flood(&mut lab, work.kind, 260);
    assert_eq!(holder.delivered(&lab, urgent), 1);
}

#[test]
fn a_slow_turn_leaves_messages_with_a_later_release_their_time() {
    let mut lab = Lab::new(1, |_| {});
    let (holder, other) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    let work = lab.letter(Address::Actor(carrier(0, 0)), BUSY, 4);
    holder.send(&mut lab, 0, vec![work; 2_500], Together::Independent, window(2_000, 2_340));
    let slow = lab.work(carrier(0, 0), Span::micros(20), ms(300));
    other.send(&mut lab, 0, vec![slow], Together::Independent, control(1_000));
    lab.run_for(ms(600));
    let later = lab.letter(Address::Actor(carrier(0, 1)), BUSY, 4);
    let bulk = Terms { release: ms(1_400), ..terms(Priority::Bulk, 1_730) };
    other.send(&mut lab, 0, vec![later; 2_500], Together::Independent, bulk);
    lab.run_for(Span::secs(2));
    assert_eq!(holder.count(&lab, is_delivered), 2_500);
}

/// Sends 3 s of bulk for carrier 0, and counts the control messages for carrier 1 that are then refused.
fn refused_beside_backlog(lab: &mut Lab, flooder: &Flooder, kind: Kind) -> usize {
    let urgent = Flooder::new(lab);
    let [bulk, letter] = [0, 1].map(|slot| lab.letter(Address::Actor(carrier(0, slot)), kind, 4));
    for _ in 0..100 {
        flooder.send(lab, 0, vec![bulk.clone(); 160], Together::Independent, terms(Priority::Bulk, 3_000));
        lab.run_for(ms(1));
    }
    for _ in 0..56 {
        urgent.send(lab, 0, vec![letter.clone()], Together::Independent, control(100));
        lab.run_for(ms(50));
    }
    urgent.count(lab, is_overloaded)
}

/// Gives a client whose group for carrier 0 waits for a rule at `partner`, and the kind of its member there.
fn behind_held_group(partner: ActorId, together: Together, within: i64) -> (Lab, Flooder, Kind) {
    let mut lab = under("requires = { message = 'leave', after = 'enter' }", Span::micros(20));
    let (flooder, [work, leave]) = (Flooder::new(&mut lab), ["work", "leave"].map(|it| Kind(name_hash(it))));
    let members =
        [(carrier(0, 0), work), (partner, leave)].map(|(to, kind)| lab.letter(Address::Actor(to), kind, 4));
    flooder.send(&mut lab, 0, members.into(), together, terms(Priority::Bulk, within));
    (lab, flooder, work)
}

#[test]
fn bulk_behind_a_group_that_a_rule_holds_leaves_an_idle_shard_open_to_control() {
    for (partner, together, gap) in
        [(carrier(0, 2), Together::Atomic, 300), (carrier(1, 0), Together::Ordered, 0)]
    {
        let (mut lab, flooder, work) = behind_held_group(partner, together, 4_000);
        lab.run_for(ms(gap));
        assert_eq!(refused_beside_backlog(&mut lab, &flooder, work), 0, "{together:?}");
    }
}

#[test]
fn bulk_behind_a_group_whose_partner_hangs_leaves_an_idle_shard_open_to_control() {
    let mut lab = Lab::new(1, |_| {});
    let flooder = Flooder::new(&mut lab);
    let hung = lab.work(carrier(1, 0), Span::micros(20), Span::secs(36_000));
    flooder.send(&mut lab, 1, vec![hung], Together::Independent, control(5_000));
    lab.run_for(ms(50));
    let members = [0, 1].map(|zone| lab.letter(Address::Actor(carrier(zone, 0)), BUSY, 4));
    flooder.send(&mut lab, 0, members.into(), Together::Atomic, terms(Priority::Bulk, 4_000));
    assert_eq!(refused_beside_backlog(&mut lab, &flooder, BUSY), 0);
}

/// The bulk is best-effort if the group outlasts it, and accepted otherwise.
#[test]
fn bulk_that_a_group_frees_late_takes_no_time_from_accepted_control() {
    for (within, freed) in [(2_000, 300), (2_000, 850), (2_000, 1_100), (1_000, 900)] {
        let (mut lab, flooder, work) = behind_held_group(carrier(1, 0), Together::Atomic, within);
        let urgent = Flooder::new(&mut lab);
        let [bulk, letter] = [0, 1].map(|slot| lab.letter(Address::Actor(carrier(0, slot)), work, 4));
        flooder.send(&mut lab, 0, vec![bulk; 3_600], Together::Independent, terms(Priority::Bulk, 1_500));
        lab.run_for(ms(100));
        urgent.send(&mut lab, 0, vec![letter; 4_000], Together::Independent, window(800, 1_450));
        send(&mut lab, &urgent, carrier(1, 0), "enter", window(freed - 100, freed));
        lab.run_for(Span::secs(2));
        assert_eq!(urgent.count(&lab, is_delivered), 4_001, "freed at {freed} of {within} ms");
        assert!(freed > 300 || flooder.count(&lab, is_delivered) == 3_602, "bulk missed in spare time");
    }
}

#[test]
fn bulk_behind_its_own_senders_hung_turn_leaves_an_idle_shard_open_to_control() {
    let mut lab = Lab::new(1, |_| {});
    let flooder = Flooder::new(&mut lab);
    let hung = lab.work(carrier(0, 0), Span::micros(20), Span::secs(36_000));
    flooder.send(&mut lab, 0, vec![hung], Together::Independent, control(4_000));
    lab.run_for(ms(300));
    assert_eq!(refused_beside_backlog(&mut lab, &flooder, BUSY), 0);
}

#[test]
fn freed_bulk_does_not_keep_the_deadline_of_control_that_has_missed() {
    let (mut lab, holder, other) = with_carrier_0_closed();
    let [bulk, urgent] =
        [0, 1].map(|slot| lab.letter(Address::Actor(carrier(0, slot)), Kind(name_hash("work")), 4));
    holder.send(&mut lab, 0, vec![bulk; 8_000], Together::Independent, terms(Priority::Bulk, 60_000));
    lab.run_for(ms(500));
    let patient = send(&mut lab, &holder, carrier(0, 0), "leave", control(5_000));
    send(&mut lab, &holder, carrier(0, 0), "leave", control(1_500));
    lab.run_for(ms(1_700));
    send(&mut lab, &other, carrier(0, 0), "enter", control(100));
    for _ in 0..100 {
        other.send(&mut lab, 0, vec![urgent.clone(); 30], Together::Independent, control(50));
        lab.run_for(ms(10));
    }
    lab.run_for(ms(100));
    assert_eq!(other.count(&lab, is_delivered), 3_002);
    flood(&mut lab, urgent.kind, 240);
    assert_eq!(holder.delivered(&lab, patient), 1, "the loan of a message that still waits has lapsed too");
}
