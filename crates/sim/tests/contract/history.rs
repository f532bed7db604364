//! The history has exactly the events that count, through any fault, and says what it has dropped.

use std::sync::Arc;

use tidegate_proto::{
    history::{Ending, Filter, Found, Gap, Happened, Occasion, RingMark},
    inquiry::{Finding, Freshness, Query, Reply},
    rules::Rules,
    *,
};

use crate::{
    backups,
    brakes::at_quay,
    lab::*,
    puppet::*,
    restore::{back_up, restore},
};

const MACHINE: ActorId = ActorId { shard: ShardId(0), slot: 0 };

struct Reader {
    client: ClientId,
    place: [RingMark; 2],
    filter: Filter,
    happened: Vec<Happened>,
    gaps: Vec<Gap>,
}

impl Reader {
    fn new(lab: &mut Lab) -> Self {
        let client = lab.add_client(Grant { operator: false, reads: true, ..Grant::everything() });
        Self {
            client,
            place: Default::default(),
            filter: Filter::default(),
            happened: Vec::new(),
            gaps: Vec::new(),
        }
    }

    /// Gives who answered.
    fn read_on(&mut self, lab: &mut Lab, freshness: Freshness) -> Freshness {
        let topic = Query::History { from: self.place, filter: self.filter };
        lab.with_client(self.client, |client, _| client.inquire(MACHINE.shard, topic, freshness));
        let reply = loop {
            lab.run_for(ms(5));
            if let Some((_, reply)) = lab.with_client(self.client, |client, _| client.poll_reply()) {
                break reply.unwrap();
            }
        };
        let Reply { freshness: had, finding: Finding::History(page), .. } = reply else {
            panic!("{reply:?}")
        };
        for (.., found) in page.found {
            match found {
                Found::Record(told) => self.happened.push(told.what.unwrap()),
                Found::Gap(gap) => self.gaps.push(gap),
            }
        }
        self.place = page.end;
        if page.has_more { self.read_on(lab, freshness) } else { had }
    }

    fn delivered(&self) -> Vec<u32> {
        let note = |what: &Happened| match what {
            Happened::Message { letter, ending: Ending::Delivered, .. } => {
                Some(note_of(letter.payload.as_ref()?))
            }
            _ => None,
        };
        self.happened.iter().filter_map(note).collect()
    }
}

fn stops_that_count(lab: &mut Lab) -> Vec<u32> {
    let note = |seen: Seen| if let Cause::Message(note) = seen.cause { Some(note) } else { None };
    lab.history(MACHINE).latch.into_iter().filter_map(note).collect()
}

#[test]
fn a_follower_gets_each_stop_that_counts_once_while_nodes_are_killed_and_paused() {
    in_lab(|lab| {
        let mut reader = Reader::new(lab);
        for round in 0..12 {
            lab.send_stop([MACHINE]);
            // Each round strikes at another point of the stop's way.
            lab.run_for(Span::micros(60 * round));
            let victim = round as u32 / 2 % 3;
            if round % 2 == 0 {
                lab.kill(node(victim))
            } else {
                lab.pause(node(victim))
            };
            lab.send_stop([MACHINE]);
            reader.read_on(lab, Freshness::Leader);
            lab.run_for(ms(400));
            if round % 2 == 0 {
                lab.restart(NodeId(victim))
            } else {
                lab.resume(node(victim))
            };
            lab.await_settled(Span::secs(10));
        }
        (0..3).for_each(|victim| lab.kill(node(victim)));
        (0..3).for_each(|victim| lab.restart(NodeId(victim)));
        lab.await_settled(Span::secs(10));
        reader.read_on(lab, Freshness::Current);
        let (counted, mut newcomer) = (stops_that_count(lab), Reader::new(lab));
        newcomer.read_on(lab, Freshness::Current);
        assert!(counted.len() >= 20 && reader.gaps.is_empty(), "{counted:?} {:?}", reader.gaps);
        assert_eq!((reader.delivered(), newcomer.delivered()), (counted.clone(), counted));
    });
}

#[test]
fn a_leader_that_is_cut_off_shows_nothing_that_does_not_count_and_is_not_called_current() {
    in_lab(|lab| {
        let (mut reader, first) = (Reader::new(lab), lab.send_stop([MACHINE]));
        lab.expect_delivered(&first);
        lab.kill(node(1));
        lab.kill(node(2));
        lab.send_stop([MACHINE]);
        assert_eq!(reader.read_on(lab, Freshness::Current), Freshness::Any);
        assert_eq!(reader.delivered(), [note_of(&first.letters[0].payload)]);
        lab.restart(NodeId(1));
        lab.restart(NodeId(2));
        lab.await_settled(Span::secs(10));
        reader.read_on(lab, Freshness::Current);
        assert_eq!(reader.delivered(), stops_that_count(lab));
    });
}

#[test]
fn plain_messages_leave_no_record_and_a_flood_pushes_out_no_stop() {
    let chosen = kind_with_budget(Span::micros(7));
    let lab = Lab::new(1, |setup| setup.rules = Arc::new(Rules::default().recording(vec![chosen])));
    lab.run(|lab| {
        let (mut reader, stop) = (Reader::new(lab), lab.send_stop([MACHINE]));
        let flood = |lab: &mut Lab, kind, count| {
            for _ in 0..count / 100 {
                let letters: Vec<_> =
                    (0..100).map(|_| lab.letter(Address::Actor(MACHINE), kind, 200)).collect();
                let sender = lab.client;
                lab.with_client(sender, |client, now| {
                    client.send(now, 9, letters, Together::Independent, terms(Priority::Normal, 5_000))
                });
                lab.run_for(ms(20));
            }
            lab.run_for(Span::secs(11));
        };
        flood(lab, QUIET, 2_000);
        reader.read_on(lab, Freshness::Current);
        assert_eq!(reader.happened.len(), 1);

        flood(lab, UNKNOWN, 2_000);
        reader.read_on(lab, Freshness::Current);
        let counted = (Priority::Normal, "no_handler".into(), 2_000);
        assert!(matches!(&reader.happened[1..], [Happened::Failures { counts, .. }] if *counts == [counted]));

        flood(lab, chosen, 1_000);
        let mut newcomer = Reader::new(lab);
        for (reader, others) in [(&mut reader, 0), (&mut newcomer, 1)] {
            reader.read_on(lab, Freshness::Current);
            let ([Gap::Dropped(dropped)], delivered) = (&reader.gaps[..], reader.delivered()) else {
                panic!("{:?}", reader.gaps);
            };
            assert_eq!(delivered[0], note_of(&stop.letters[0].payload));
            assert_eq!(delivered.len() as u64 - 1 + dropped, 1_000 + others);
        }
    });
}

#[test]
fn a_reader_is_told_if_what_it_has_read_is_gone() {
    in_lab(|lab| {
        let mut reader = Reader::new(lab);
        for _ in 0..3 {
            let stop = lab.send_stop([MACHINE]);
            lab.expect_delivered(&stop);
        }
        reader.read_on(lab, Freshness::Current);
        let RingMark { next, at, seam } = reader.place[0];
        // One had read further than the shard now goes, and one another record of that number.
        for (place, again) in
            [(RingMark { next: next + 5, at, seam }, 0), (RingMark { next, at: at - 1, seam }, 1)]
        {
            let mut misled = Reader { place: [place, RingMark::default()], ..Reader::new(lab) };
            misled.read_on(lab, Freshness::Current);
            assert_eq!(
                (misled.delivered().len(), misled.gaps, misled.place),
                (again, vec![Gap::Rewritten(place)], reader.place)
            );
        }
    });
}

#[test]
fn a_gateway_that_keeps_attaching_pushes_out_no_stop() {
    Lab::new(1, |_| {}).run(|lab| {
        let (stop, gateway) = (lab.send_stop([MACHINE]), lab.add_client(Grant::everything()));
        for round in 1..=7000 {
            lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
            assert!(lab.run_until(Span::secs(5), |world| world.journal(gateway).attached.len() == round));
            lab.with_client(gateway, |client, now| client.detach(now, GATEWAY));
            lab.run_for(ms(30));
        }
        let mut reader = Reader::new(lab);
        reader.read_on(lab, Freshness::Current);
        assert!(!reader.gaps.is_empty(), "no ring was filled");
        assert_eq!(reader.delivered(), [note_of(&stop.letters[0].payload)]);
    });
}

#[test]
fn the_time_that_a_message_took_has_no_jump_of_a_clock_that_lost_the_time() {
    let chosen = kind_with_budget(Span::micros(7));
    let mut lab = Lab::new(1, |setup| setup.rules = Arc::new(Rules::default().recording(vec![chosen])));
    let letter = lab.letter(Address::Actor(MACHINE), chosen, 8);
    let sent = lab.send(&letter, window(2_000, 3_000));
    lab.await_acceptance(&sent);
    let sender = Peer::Client(lab.client);
    lab.kill(sender);
    (0..3).for_each(|node| lab.cut_power(NodeId(node)));
    (0..3).for_each(|node| lab.restart(NodeId(node)));
    lab.run_for(Span::secs(8));
    let mut reader = Reader::new(&mut lab);
    reader.read_on(&mut lab, Freshness::Current);
    let took = reader.happened.iter().find_map(|what| match what {
        Happened::Message { took, .. } => Some(*took),
        _ => None,
    });
    assert!((Span::secs(2)..Span::secs(9)).contains(&took.unwrap()), "{:?}", reader.happened);
}

/// The simulated wall clocks differ between nodes and between runs, so no time tells old records from new.
#[test]
fn a_reader_gets_each_stop_once_however_often_the_shard_is_restored() {
    let stop = |lab: &mut Lab, count| {
        for _ in 0..count {
            // The lab cannot tell the reports of its successive clients apart, so the actor is asked.
            let stop = lab.send_stop([MACHINE]);
            lab.run_for(ms(50));
            assert_eq!(stops_that_count(lab).last(), Some(&note_of(&stop.letters[0].payload)));
        }
    };
    (1..=3).for_each(|seed| {
        let lab = &mut Lab::new(seed, |_| {});
        let (mut reader, mut expected) = (Reader::new(lab), Vec::new());
        stop(lab, 2);
        let mut backup = back_up(lab, 0..3);
        // It misses the third restore, and the first two are from one backup.
        for (stops, reads, backs_up) in
            [(3, true, false), (5, true, false), (4, true, true), (1, false, true), (1, true, false)]
        {
            if backs_up {
                stop(lab, 1);
                backup = back_up(lab, 0..3);
            }
            stop(lab, stops);
            if reads {
                reader.client = Reader::new(lab).client;
                reader.read_on(lab, Freshness::Current);
                let news: Vec<_> =
                    stops_that_count(lab).into_iter().filter(|it| !expected.contains(it)).collect();
                expected.extend(news);
                assert_eq!(reader.delivered(), expected);
            }
            (0..3).for_each(|number| lab.cut_power(NodeId(number)));
            restore(lab, &Vec::from_iter(backup.iter().map(|(node, copy)| (*node, copy.clone().restored()))));
        }
        assert_eq!(reader.gaps.len(), 3, "{:?}", reader.gaps);
    });
}

/// The reader cannot say that it shares the first restore, so it goes back there: vaults-3.
#[test]
fn a_reader_that_followed_a_restore_which_was_given_up_loses_no_stop_and_is_told_of_repeats() {
    let lab = &mut Lab::new(1, |_| {});
    let stop = |lab: &mut Lab| {
        lab.send_stop([MACHINE]);
        lab.run_for(ms(100));
    };
    let go_back = |lab: &mut Lab, backup| {
        backups::restore(lab, &backup);
        lab.await_settled(Span::secs(10));
        lab.run_for(Span::secs(1));
    };
    stop(lab);
    let sunday = backups::back_up(lab);
    go_back(lab, sunday);
    stop(lab);
    let monday = backups::back_up(lab);
    stop(lab);
    let tuesday = backups::back_up(lab);
    go_back(lab, tuesday);
    let mut reader = Reader::new(lab);
    reader.read_on(lab, Freshness::Current);
    assert_eq!(
        std::mem::take(&mut reader.happened).iter().filter(|it| matches!(it, Happened::Restored)).count(),
        2
    );

    go_back(lab, monday);
    stop(lab);
    reader.client = Reader::new(lab).client;
    reader.read_on(lab, Freshness::Current);
    let counting = stops_that_count(lab);
    assert!(counting.len() == 3 && matches!(reader.gaps[..], [Gap::Rewritten(_), ..]), "{counting:?}");
    assert_eq!(reader.delivered(), counting[1..]);
}

#[test]
fn a_reader_of_one_actor_has_a_gap_only_if_that_actor_has_lost_a_record() {
    Lab::new(1, |setup| setup.rules = Arc::new(Rules::default().recording(vec![QUIET]))).run(|lab| {
        let (busy, flooder) = (carrier(0, 1), crate::slices::Flooder::new(lab));
        for _ in 0..10 {
            let letters = (0..100).map(|_| lab.letter(Address::Actor(busy), QUIET, 200)).collect();
            flooder.send(lab, 1, letters, Together::Independent, control(500));
            lab.run_for(ms(100));
        }
        for (actor, gaps) in [(MACHINE, 0), (busy, 1)] {
            let filter = Filter { slot: Some(actor.slot), ..Filter::default() };
            let mut reader = Reader { filter, ..Reader::new(lab) };
            reader.read_on(lab, Freshness::Current);
            assert_eq!(reader.gaps.len(), gaps);
        }
    });
}

#[test]
fn a_new_leader_takes_no_inherited_resume_or_default_stop_for_a_brake() {
    for (seed, expected) in [(1, Occasion::Resume), (2, Occasion::DefaultStop), (3, Occasion::Unknown)] {
        at_quay(seed, true, |quay| {
            let mut reader = Reader::new(quay.lab);
            // The command has no record until the gateway's program takes it.
            quay.hold(true);
            match expected {
                Occasion::Resume => _ = quay.press(RESUME),
                Occasion::Unknown => _ = quay.press(STOP),
                _ => {
                    let stop = quay.lab.stop(MACHINE);
                    quay.lab.send(&stop, Terms { backdate: ms(45), ..terms(Priority::Safety, 20) });
                }
            }
            quay.lab.run_for(ms(5));
            quay.lab.kill(node(0));
            quay.lab.run_for(ms(200));
            quay.hold(false);
            quay.lab.restart(NodeId(0));
            quay.lab.run_for(Span::secs(1));
            reader.read_on(quay.lab, Freshness::Current);
            let occasion = |what: &Happened| match what {
                Happened::SafetyCommand { occasion, .. } => Some(*occasion),
                _ => None,
            };
            assert_eq!(
                reader.happened.iter().filter_map(occasion).next_back(),
                Some(expected),
                "{:?}",
                reader.happened
            );
        });
    }
}
