//! What a turn publishes reaches each reader once, or the reader is told why not.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use tidegate_proto::{
    history::{Gap, RingMark},
    inquiry::{Finding, Freshness, NoReply, Query},
    topics::{Bookmark, PageRequest, Published, Wanted},
    *,
};

use crate::{
    lab::*,
    puppet::*,
    send_ids::black_out,
    swarm_of_feeds::{back_up, restore},
};

/// A record's note, or a gap.
pub(crate) type Found = Result<u32, Gap>;

/// What a reader has stored, together with its cursor. It outlasts the reader's process.
#[derive(Default)]
pub(crate) struct Stored {
    /// With the true time of its arrival, and the place after it.
    pub found: BTreeMap<ShardId, Vec<(Span, RingMark, Found)>>,
    cursor: BTreeMap<ShardId, Bookmark>,
    is_forbidden: bool,
}

pub(crate) struct Reader {
    pub client: ClientId,
    pub wanted: Wanted,
    pub stored: Rc<RefCell<Stored>>,
}

pub(crate) fn all_of(pattern: &str) -> Wanted {
    Wanted { patterns: vec![pattern.into()], ..Wanted::default() }
}

impl Reader {
    pub(crate) fn start(lab: &mut Lab, wanted: Wanted) -> Self {
        Self::start_with(lab, Grant::everything(), wanted, Rc::default())
    }

    pub(crate) fn restart(&mut self, lab: &mut Lab) {
        lab.kill(Peer::Client(self.client));
        *self = Self::start_with(lab, Grant::everything(), self.wanted.clone(), self.stored.clone());
    }

    fn start_with(lab: &mut Lab, grant: Grant, wanted: Wanted, stored: Rc<RefCell<Stored>>) -> Self {
        let mut unasked = Vec::from_iter((0..2 * NODES).map(|it| (ShardId(it), Freshness::Current, false)));
        let (mut asked, clock, own, shared) =
            (BTreeMap::new(), lab.true_clock(), wanted.clone(), stored.clone());
        let client = lab.add_driven_client(grant, move |client: &mut Client, _| {
            let stored = &mut *shared.borrow_mut();
            while let Some((number, reply)) = client.poll_reply() {
                let shard = asked.remove(&number).unwrap();
                match reply.map(|it| it.finding) {
                    Ok(Finding::Records(page)) => {
                        let note = |(_, record): (u32, Published<'_>)| record.json.trim().parse().unwrap();
                        let found =
                            page.iter().map(|(place, found)| (clock.now(), place.mark, found.map(note)));
                        stored.found.entry(shard).or_default().extend(found);
                        stored.cursor.insert(shard, page.end);
                        let freshness = if page.is_behind { Freshness::Current } else { Freshness::Leader };
                        unasked.push((shard, freshness, !page.has_more));
                    }
                    Err(NoReply::Forbidden) => stored.is_forbidden = true,
                    _ => unasked.push((shard, Freshness::Leader, true)),
                }
            }
            for (shard, freshness, waits) in unasked.drain(..) {
                let from = stored.cursor.get(&shard).copied().unwrap_or_default();
                let mut wanted = own.clone();
                wanted.filter.since.take_if(|_| stored.cursor.contains_key(&shard));
                let request = Box::new(PageRequest { reader: 0, wanted, from, waits });
                asked.insert(client.inquire(shard, Query::Records(request), freshness), shard);
            }
            Instant::NEVER
        });
        Self { client, wanted, stored }
    }

    pub(crate) fn found(&self, shard: ShardId) -> Vec<Found> {
        self.stored.borrow().found.get(&shard).into_iter().flatten().map(|(.., found)| *found).collect()
    }
}

/// Publishes the note of a turn's letter, in at least so many bytes.
pub(crate) fn publish(turn: &mut Turn<'_>, topic: &str, note: u32, bytes: usize) {
    Published { topic, kind: "note", json: &(note.to_string() + &" ".repeat(bytes)) }.publish_in(turn);
}

fn publishing(lab: &mut Lab, to: ActorId, topic: &str, bytes: usize) -> Letter {
    let letter = lab.note(to);
    let (note, topic) = (note_of(&letter.payload), topic.to_owned());
    lab.script(&letter, move |turn, _| publish(turn, &topic, note, bytes));
    letter
}

pub(crate) fn deliver(lab: &mut Lab, to: ActorId, topic: &str, bytes: usize) -> Found {
    let letter = publishing(lab, to, topic, bytes);
    let sent = lab.send(&letter, control(300));
    lab.expect_delivered(&sent);
    Ok(note_of(&letter.payload))
}

const SHARD: ShardId = ShardId(1);

#[test]
fn a_reader_is_under_50_ms_behind_a_turn_that_is_in_no_hurry() {
    in_lab(|lab| {
        let reader = Reader::start(lab, all_of("moves"));
        for wait in [100, 3, 17, 480, 530, 2_100] {
            lab.run_for(ms(wait));
            let letter = publishing(lab, planner(0, 0), "moves", 0);
            let sent = lab.send(&letter, terms(Priority::Bulk, 5_000));
            lab.expect_delivered(&sent);
            let ran = lab.turn_of(&letter).unwrap().ended;
            let (arrived, _, found) = *reader.stored.borrow().found[&SHARD].last().unwrap();
            assert!(found == Ok(note_of(&letter.payload)) && arrived - ran < ms(50), "{:?}", arrived - ran);
        }
    });
}

#[test]
fn a_reader_that_widens_its_window_while_it_waits_is_sent_a_large_record_with_no_repeat() {
    in_lab(|lab| {
        let reader = Reader::start(lab, all_of("moves"));
        lab.run_for(ms(100));
        let mut letters = Vec::new();
        for actor in (0..12).map(|at| planner(at % 3, 0)) {
            letters.push((actor.shard, publishing(lab, actor, "moves", 100_000)));
            lab.send(&letters.last().unwrap().1, Terms { unbatched: true, ..terms(Priority::Normal, 5_000) });
            lab.run_for(ms(25));
        }
        lab.run_for(ms(300));
        let found = reader.stored.borrow().found.clone();
        let delay = |(shard, letter): &(ShardId, Letter)| {
            let record = found[shard].iter().find(|it| it.2 == Ok(note_of(&letter.payload)));
            record.unwrap().0 - lab.turn_of(letter).unwrap().ended
        };
        let delays = Vec::from_iter(letters.iter().map(delay));
        assert!(delays.iter().all(|&it| it < ms(40)), "{delays:?}");
    });
}

#[test]
fn a_leader_that_is_cut_off_from_its_followers_gives_no_record_of_a_turn_that_never_counts() {
    in_lab(|lab| {
        let (reader, lost) = (Reader::start(lab, all_of("*")), publishing(lab, planner(0, 0), "moves", 0));
        lab.run_for(ms(100));
        let side = [node(0), Peer::Client(reader.client), Peer::Client(lab.client)];
        let cut = lab.partition(side);
        lab.send(&lost, control(100));
        lab.run_for(Span::secs(1));
        lab.heal(cut);
        lab.await_settled(Span::secs(5));
        let kept = deliver(lab, planner(0, 0), "moves", 0);
        lab.run_for(Span::secs(2));
        assert_eq!(reader.found(SHARD), [kept]);
    });
}

#[test]
fn what_leaves_by_size_or_age_is_a_gap_and_each_actors_latest_stays() {
    let lab = Lab::new(1, |setup| {
        let settings = &mut Arc::make_mut(&mut setup.cluster).settings;
        (settings.topic_bytes, settings.keep_records_for) = (1 << 20, Span::secs(20));
    });
    lab.run(|lab| {
        let live = Reader::start(lab, all_of("*"));
        let mut all = vec![deliver(lab, planner(0, 1), "a", 0), deliver(lab, planner(0, 1), "b", 0)];
        all.extend((0..30).map(|_| deliver(lab, planner(0, 0), "a", 100_000)));
        let read = |lab: &mut Lab, wanted| {
            let reader = Reader::start(lab, wanted);
            lab.run_for(ms(500));
            reader.found(SHARD)
        };
        // The limit is on files, and the newest records are in none for a moment.
        lab.run_for(Span::secs(4));
        let (found, dropped) = (read(lab, all_of("*")), |count| Err(Gap::Dropped(count)));
        assert_eq!(found, [&[dropped(1), all[1], dropped(20)], &all[22..]].concat());
        assert_eq!(read(lab, all_of("b")), [all[1]]);
        // A full outage makes no record older.
        black_out(lab, Span::secs(30));
        lab.run_for(Span::secs(10));
        all.push(deliver(lab, planner(0, 2), "c", 0));
        assert_eq!(read(lab, all_of("*")), [&found[..], &all[32..]].concat());
        lab.run_for(Span::secs(12));
        assert_eq!(read(lab, all_of("*")), [dropped(32), all[32]]);
        let latest = |pattern| Wanted { latest_only: true, ..all_of(pattern) };
        assert_eq!(read(lab, latest("*")), [all[0], all[1], all[31], all[32]]);
        assert_eq!(read(lab, latest("a")), [all[0], all[31]]);
        assert_eq!(live.found(SHARD), all);
    });
}

#[test]
fn a_reader_that_followed_the_wrong_backup_goes_back_exactly_to_what_the_right_one_shares() {
    in_lab(|lab| {
        let mut reader = Reader::start(lab, all_of("*"));
        let (first, older) = (deliver(lab, planner(0, 0), "moves", 0), back_up(lab));
        lab.await_settled(Span::secs(5));
        let (second, newer) = (deliver(lab, planner(0, 0), "moves", 0), back_up(lab));
        lab.run_for(Span::secs(3));
        assert_eq!(reader.found(SHARD), [first, second]);
        for (copy, shared, again) in [(&older, 1, None), (&newer, 1, Some(second)), (&newer, 2, None)] {
            reader.stored.borrow_mut().found.clear();
            restore(lab, copy);
            reader.restart(lab);
            lab.await_settled(Span::secs(5));
            let new = deliver(lab, planner(0, 0), "moves", 0);
            lab.run_for(Span::secs(2));
            let (_, back_to, gap) = reader.stored.borrow().found[&SHARD][0];
            assert!(matches!(gap, Err(Gap::Rewritten(_))) && back_to.next == shared, "{gap:?} {back_to:?}");
            let found = reader.found(SHARD);
            assert_eq!(found[1..], Vec::from_iter(again.into_iter().chain([Err(Gap::Restored), new])));
        }
    });
}

#[test]
fn a_reader_of_two_abandoned_restores_is_never_taken_forward() {
    in_lab(|lab| {
        let mut reader = Reader::start(lab, all_of("*"));
        let (first, early) = (deliver(lab, planner(0, 0), "moves", 0), back_up(lab));
        lab.await_settled(Span::secs(5));
        let second = deliver(lab, planner(0, 0), "moves", 0);
        (0..9).for_each(|_| _ = deliver(lab, planner(0, 0), "brief", 0));
        lab.run_for(Span::secs(15));
        let (right, mut wrong) = (back_up(lab), early);
        for _ in 0..2 {
            restore(lab, &wrong);
            lab.await_settled(Span::secs(5));
            deliver(lab, planner(0, 0), "moves", 0).unwrap();
            wrong = back_up(lab);
        }
        reader.restart(lab);
        lab.run_for(Span::secs(2));
        reader.stored.borrow_mut().found.clear();
        restore(lab, &right);
        reader.restart(lab);
        lab.await_settled(Span::secs(5));
        lab.run_for(Span::secs(2));
        let (_, back_to, gap) = reader.stored.borrow().found[&SHARD][0];
        assert!(matches!(gap, Err(Gap::Rewritten(_))) && back_to.next == 0, "{gap:?} {back_to:?}");
        assert_eq!(reader.found(SHARD)[1..], [first, second, Err(Gap::Dropped(9)), Err(Gap::Restored)]);
    });
}

#[test]
fn the_latest_of_each_topic_is_given_however_many_its_actor_has() {
    for bytes in [0, 100_000] {
        in_lab(|lab| {
            let mut round = || {
                Vec::from_iter(
                    (0..40).map(|lane| deliver(lab, planner(0, 0), &format!("lane/{lane}"), bytes)),
                )
            };
            let rounds = [round(), round(), round()];
            lab.run_for(Span::secs(15));
            let readers =
                ["lane/*", "lane/0"].map(|it| Reader::start(lab, Wanted { latest_only: true, ..all_of(it) }));
            lab.run_for(Span::secs(10));
            let all = readers[0].found(SHARD);
            assert!(all.ends_with(&rounds[2]) && (bytes > 0 || all.len() == 40), "{all:?}");
            assert_eq!(readers[1].found(SHARD), [rounds[2][0]]);
        });
    }
}

#[test]
fn a_reader_of_the_latest_that_is_behind_gets_a_retired_actors_last_record_or_a_gap() {
    let latest = |pattern| Wanted { latest_only: true, ..all_of(pattern) };
    for (topics, is_dropped) in [(1, false), (20, false), (1, true)] {
        let mut lab = Lab::new(1, |setup| {
            let kept = Span::secs(if is_dropped { 20 } else { 3_600 });
            Arc::make_mut(&mut setup.cluster).settings.keep_records_for = kept;
        });
        let (lab, leaver) = (&mut lab, planner(0, 1));
        let mut readers = ["lane/0", "other"].map(|it| Reader::start(lab, latest(it)));
        let first = deliver(lab, leaver, "lane/0", 0);
        lab.run_for(ms(100));
        readers.iter().for_each(|reader| lab.kill(Peer::Client(reader.client)));
        let [_, last] = [0, 1].map(|_| deliver(lab, leaver, "lane/0", 0));
        (1..topics).for_each(|lane| _ = deliver(lab, leaver, &format!("lane/{lane}"), 0));
        let leave = lab.note(leaver);
        lab.script(&leave, |turn, _| turn.retire());
        let sent = lab.send(&leave, control(300));
        lab.expect_delivered(&sent);
        let [_, living] = [0, 1].map(|_| deliver(lab, planner(0, 0), "lane/0", 0));
        let other = deliver(lab, planner(0, 0), "other", 0);
        lab.run_for(Span::secs(if is_dropped { 40 } else { 15 }));
        for reader in &mut readers {
            *reader =
                Reader::start_with(lab, Grant::everything(), reader.wanted.clone(), reader.stored.clone());
        }
        let new = Reader::start(lab, Wanted { retired_from: u64::MAX, ..latest("lane/0") });
        lab.run_for(Span::secs(2));
        let last = if is_dropped { Err(Gap::Dropped(2)) } else { last };
        assert_eq!(readers[0].found(SHARD), [first, last, living]);
        assert_eq!((readers[1].found(SHARD), new.found(SHARD)), (vec![other], vec![living]));
    }
}

#[test]
fn a_key_reads_only_the_patterns_that_its_own_cover() {
    in_lab(|lab| {
        let all = [deliver(lab, planner(0, 0), "moves/quay", 0), deliver(lab, planner(0, 0), "wages", 0)];
        for (pattern, allowed) in
            [("moves/*", &all[..1]), ("moves/q*", &all[..1]), ("m*", &[]), ("wages", &[])]
        {
            let grant = Grant { operator: false, topics: vec!["moves/*".into()], ..Grant::everything() };
            let reader = Reader::start_with(lab, grant, all_of(pattern), Rc::default());
            lab.run_for(ms(300));
            assert_eq!(
                (&reader.found(SHARD)[..], reader.stored.borrow().is_forbidden),
                (allowed, allowed.is_empty())
            );
        }
    });
}

#[test]
fn stops_are_on_time_while_ten_readers_catch_up_over_a_narrow_link_and_one_freezes() {
    Lab::new(1, |_| {}).run(|lab| {
        // 100 Mbit a second out of each node.
        let (clock, free_at) = (lab.true_clock(), RefCell::new(BTreeMap::new()));
        lab.queue_sends(move |from, _, bytes| {
            let mut free_at = free_at.borrow_mut();
            let at = free_at.entry(from).or_insert(Span::ZERO);
            *at = clock.now().max(*at) + Span(80 * bytes as i64);
            Some(*at - clock.now())
        });
        let all = Vec::from_iter((0..150).map(|_| deliver(lab, planner(0, 0), "scans", 20_000)));
        let readers = Vec::from_iter((0..10).map(|_| Reader::start(lab, all_of("scans"))));
        lab.keep_stopping(0, ms(300));
        lab.pause(Peer::Client(readers[0].client));
        lab.keep_stopping(0, Span::secs(6));
        assert!(readers[1..].iter().all(|reader| reader.found(SHARD) == all));
        assert!(readers[0].found(SHARD).len() < all.len());
        lab.resume(Peer::Client(readers[0].client));
        lab.run_for(Span::secs(3));
        assert_eq!(readers[0].found(SHARD), all);
    });
}
