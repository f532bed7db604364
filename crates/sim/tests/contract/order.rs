//! Send order between messages that travel on different streams.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Rng};

use crate::{lab::*, puppet::*};

#[test]
fn a_stop_waits_for_a_lost_safety_message_with_a_far_deadline() {
    in_lab(|lab| {
        let client = Peer::Client(lab.client);
        // Too many for the stop to take along.
        let (cut, resumes) =
            (lab.mute([client]), (0..20).map(|_| lab.stop(carrier(0, 0))).collect::<Vec<_>>());
        let resumes: Vec<_> =
            resumes.iter().map(|it| lab.send(it, terms(Priority::Safety, 11_000))).collect();
        lab.run_for(Span::micros(500));
        lab.heal(cut);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        resumes.iter().for_each(|resume| lab.expect_delivered(resume));
    });
}

/// The lab's audit checks the order.
#[test]
fn order_holds_for_any_mix_of_deadlines_sizes_and_priorities() {
    for seed in 1..=6 {
        let network = Conditions {
            delay: Span::micros(250),
            jitter: ms(1),
            loss: 0.1,
            duplicate: 0.1,
            straggle: 0.1,
            straggle_by: ms(20),
        };
        Lab::new(seed, |setup| setup.network = network).run(|lab| {
            let (mut rng, mut sends) = (Rng::with_seed(seed), Vec::new());
            for _ in 0..300 {
                let (to, priority) = (carrier(2, rng.u32(..2)), Priority::ALL[rng.usize(..4)]);
                let mut letter = if priority == Priority::Safety { lab.stop(to) } else { lab.note(to) };
                if priority != Priority::Safety && rng.u8(..8) == 0 {
                    letter = lab.letter(letter.to, letter.kind, 20_000);
                }
                sends.push(lab.send(&letter, terms(priority, [300, 2_000, 11_000][rng.usize(..3)])));
                lab.run_for(Span::micros(rng.i64(0..2_000)));
            }
            // Stops supersede many ordinary messages, and never each other.
            sends
                .iter()
                .filter(|sent| sent.letters[0].kind == STOP)
                .for_each(|sent| lab.expect_delivered(sent));
        });
    }
}

#[test]
fn a_new_leader_runs_no_message_before_its_senders_stop() {
    let mut compared = 0;
    for seed in 0..16 {
        Lab::new(seed, |_| {}).run(|lab| {
            let (to, mut clients) = (carrier(0, 0), [lab.client, lab.add_client(Grant::everything())]);
            lab.run_for(ms(300));
            clients.rotate_left(seed as usize % 2);
            let haul = lab.work(to, ms(80), ms(60));
            send_as(lab, lab.client, 7, &haul, Terms { unbatched: true, ..control(500) });
            lab.run_for(ms(42));
            let pairs = clients.map(|client| {
                let (before, stop, drive) = (lab.note(to), lab.stop(to), lab.note(to));
                send_as(lab, client, 0, &before, control(400));
                send_as(lab, client, 0, &stop, terms(Priority::Safety, 400));
                send_as(lab, client, 0, &drive, control([44, 60, 80, 120][seed as usize / 2 % 4]));
                lab.run_for(ms(2));
                (stop, drive)
            });
            lab.run_for(ms(4));
            lab.kill(node(0));
            lab.send_stop([carrier(0, 1)]);
            lab.run_for(ms(600));
            for (stop, drive) in pairs {
                if let [Some(stop), Some(drive)] = [stop, drive].map(|it| lab.turn_of(&it)) {
                    assert!(stop.ended <= drive.started, "{stop:?} {drive:?}");
                    compared += 1;
                }
            }
        });
    }
    assert!(compared >= 8, "{compared}");
}

fn send_as(lab: &mut Lab, client: ClientId, sender: u32, letter: &Letter, terms: Terms) {
    lab.with_client(client, |it, now| it.send(now, sender, [letter.clone()], Together::Independent, terms));
}
