//! What a client refuses before it has left.

use tidegate_proto::*;

use crate::lab::*;

fn aged(priority: Priority, age_ms: i64) -> Terms {
    Terms { backdate: ms(age_ms), ..terms(priority, 40) }
}

/// Offers 600 overdue messages, spread over this many milliseconds.
fn offer_overdue(lab: &mut Lab, during_ms: usize) {
    for _ in 0..during_ms {
        (0..600 / during_ms).for_each(|_| _ = lab.send_note(planner(0, 0), aged(Priority::Control, 41)));
        lab.run_for(ms(1));
    }
}

#[test]
fn a_program_that_stays_behind_has_its_stale_messages_refused_until_it_catches_up() {
    in_lab(|lab| {
        offer_overdue(lab, 30);
        let stale = lab.send_note(planner(0, 0), aged(Priority::Control, 25));
        let (fresh, stop) =
            (lab.send_note(planner(0, 0), aged(Priority::Control, 15)), lab.stop(carrier(0, 0)));
        let stop = lab.send(&stop, aged(Priority::Safety, 25));
        assert!(matches!(lab.failure(&stale), Reason::Overloaded { .. }));
        [fresh, stop].iter().for_each(|sent| lab.expect_delivered(sent));
        lab.run_for(Span::secs(1));
        let later = lab.send_note(planner(0, 0), aged(Priority::Control, 25));
        lab.expect_delivered(&later);
    });
}

#[test]
fn one_that_has_only_stalled_has_not() {
    in_lab(|lab| {
        offer_overdue(lab, 2);
        let stale = lab.send_note(planner(0, 0), aged(Priority::Control, 25));
        lab.expect_delivered(&stale);
    });
}

#[test]
fn a_client_foresees_just_the_refusals_that_it_makes_and_asking_takes_no_room() {
    in_lab(|lab| {
        let (client, mut refused) = (lab.client, 0);
        for _ in 0..400 {
            for _ in 0..5 {
                let (letter, terms) = (lab.work(planner(0, 0), ms(2), ms(2)), control(50));
                let ask = |it: &mut Client, now| it.foresee(now, 0, (letter.to, letter.kind), &terms).err();
                let (foreseen, again, made) = lab.with_client(client, |it, now| {
                    let (foreseen, again) = (ask(it, now), ask(it, now));
                    let ticket = it.send(now, 0, [letter.clone()], Together::Independent, terms);
                    (foreseen, again, it.take_refusal(ticket).map(|report| report.outcome))
                });
                assert_eq!((&foreseen, &made), (&again, &foreseen.clone().map(Outcome::Refused)));
                refused += usize::from(made.is_some());
            }
            lab.run_for(ms(1));
        }
        assert!(refused >= 50, "{refused}");
    });
}
