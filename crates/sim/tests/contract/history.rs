//! The history has exactly the events that count, through any fault, and says what it has dropped.

use std::sync::Arc;

use tidegate_proto::{
    history::{Ending, Filter, Found, Gap, Happened, RingMark},
    inquiry::{Finding, Freshness, Query, Reply},
    rules::Rules,
    *,
};

use crate::{lab::*, puppet::*};

const MACHINE: ActorId = ActorId { shard: ShardId(0), slot: 0 };

pub(crate) struct Reader {
    client: ClientId,
    place: [RingMark; 2],
    pub(crate) happened: Vec<Happened>,
    pub(crate) gaps: Vec<Gap>,
}

impl Reader {
    pub(crate) fn new(lab: &mut Lab) -> Self {
        let client = lab.add_client(Grant { operator: false, reads: true, ..Grant::everything() });
        Self { client, place: Default::default(), happened: Vec::new(), gaps: Vec::new() }
    }

    /// Gives who answered.
    pub(crate) fn read_on(&mut self, lab: &mut Lab, freshness: Freshness) -> Freshness {
        self.read_pages(lab, freshness, |from| Query::History { from, filter: Filter::default() })
    }

    pub(crate) fn read_pages(
        &mut self,
        lab: &mut Lab,
        freshness: Freshness,
        query_from: fn([RingMark; 2]) -> Query,
    ) -> Freshness {
        let query = query_from(self.place);
        lab.with_client(self.client, |client, _| client.inquire(MACHINE.shard, query, freshness));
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
        if page.has_more { self.read_pages(lab, freshness, query_from) } else { had }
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
        let RingMark { next, at } = reader.place[0];
        // One had read further than the shard now goes, and one another record of that number.
        for (place, again) in [(RingMark { next: next + 5, at }, 0), (RingMark { next, at: at - 1 }, 1)] {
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
