//! The time to save large states is booked, once for each batch of an actor's turns.

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::*,
    schedule::{second_client, send_as, tally},
};

/// Gives each planner of the first node a state of this size, and a client to send to them.
fn with_states(lab: &mut Lab, bytes: usize, kib_takes: Span) -> ClientId {
    let client = second_client(lab);
    lab.slow_states(kib_takes);
    for slot in 0..SLOTS {
        let grow = lab.note(planner(0, slot));
        lab.script(&grow, move |_, state| state.ballast = vec![3; bytes]);
        send_as(lab, client, &grow, control(2_000));
        lab.run_for(ms(100));
    }
    lab.run_for(ms(500));
    assert_eq!(tally(lab, client), (SLOTS as usize, 0, 0));
    client
}

fn send_quiet(lab: &mut Lab, client: ClientId, slot: u32, terms: Terms) {
    let letter = lab.letter(Address::Actor(planner(0, slot)), QUIET, 4);
    send_as(lab, client, &letter, terms);
}

#[test]
fn a_burst_to_large_states_is_refused_beyond_what_can_be_saved_in_time() {
    in_lab(|lab| {
        let client = with_states(lab, 200_000, Span::micros(50));
        for (round, each) in [1, 1, 3, 3].into_iter().enumerate() {
            (0..each * SLOTS).for_each(|at| send_quiet(lab, client, at % SLOTS, control(50)));
            lab.run_for(ms(1_500));
            let (delivered, refused, missed) = tally(lab, client);
            assert!(
                delivered >= 2 && refused > 0 && missed == 0,
                "{round}: {delivered}, {refused}, {missed}"
            );
        }
    });
}

#[test]
fn turns_that_share_a_save_are_not_refused_for_it() {
    // One save is short and the other long. Either, for each turn, would take several workers.
    for kib_takes in [5, 20].map(Span::micros) {
        in_lab(|lab| {
            let client = with_states(lab, 200_000, kib_takes);
            for _ in 0..500 {
                (0..4).for_each(|at| send_quiet(lab, client, at % 2, control(100)));
                lab.run_for(ms(1));
            }
            lab.run_for(ms(500));
            assert_eq!(tally(lab, client), (2_000, 0, 0));
        });
    }
}

#[test]
fn a_turn_need_not_leave_time_for_its_own_save() {
    in_lab(|lab| {
        let client = with_states(lab, 200_000, Span::micros(150));
        send_quiet(lab, client, 0, control(20));
        lab.run_for(ms(500));
        assert_eq!(tally(lab, client), (1, 0, 0));
    });
}

#[test]
fn a_run_of_quick_saves_does_not_hide_that_the_next_burst_begins_with_slow_ones() {
    in_lab(|lab| {
        let client = with_states(lab, 200_000, Span::micros(50));
        lab.slow_states(Span::micros(5));
        for at in 0..60 {
            send_quiet(lab, client, at % SLOTS, control(1_000));
            lab.run_for(ms(15));
        }
        lab.slow_states(Span::micros(50));
        (0..SLOTS).for_each(|slot| send_quiet(lab, client, slot, control(50)));
        lab.run_for(ms(1_500));
        let (delivered, refused, missed) = tally(lab, client);
        assert!(delivered > 60 && refused > 0 && missed == 0, "{delivered}, {refused}, {missed}");
    });
}

#[test]
fn a_few_slow_saves_among_many_get_nothing_refused() {
    in_lab(|lab| {
        let client = with_states(lab, 128 << 10, Span::micros(2));
        for at in 0..400 {
            lab.slow_states(Span::micros(if at % 100 >= 95 { 40 } else { 2 }));
            send_quiet(lab, client, at % SLOTS, control(1_000));
            lab.run_for(ms(15));
        }
        lab.run_for(ms(500));
        lab.slow_states(Span::micros(2));
        (0..SLOTS).for_each(|slot| send_quiet(lab, client, slot, control(20)));
        lab.run_for(ms(500));
        assert_eq!(tally(lab, client), (400 + SLOTS as usize, 0, 0));
    });
}
