//! A message with an id runs once, and its repeats get its outcome.

use std::{collections::BTreeMap, sync::Arc};

use tidegate_proto::{
    inquiry::{Fetcher, Freshness, Question},
    *,
};

use crate::{lab::*, layouts::restart_with, puppet::*};

/// One run of a program whose key is named "feed".
#[derive(Clone, Copy)]
pub(crate) struct Feed(pub ClientId);

impl Feed {
    pub(crate) fn start(lab: &mut Lab) -> Self {
        Self::named(lab, "feed")
    }

    fn named(lab: &mut Lab, name: &str) -> Self {
        let feed = Self(lab.add_client_with_key(name, Grant::everything()));
        lab.run_for(ms(30));
        feed
    }

    pub(crate) fn send(self, lab: &mut Lab, id: &str, letter: &Letter, terms: Terms) -> Ticket {
        let id = SendId::new(id, letter.kind, &letter.payload).unwrap();
        lab.with_client(self.0, |client, now| client.send_with_id(now, now, 0, (letter.clone(), id), terms))
    }

    fn told(self, lab: &tidegate_sim::World, ticket: Ticket) -> Vec<Outcome> {
        let journal = lab.journal(self.0);
        journal
            .reports
            .iter()
            .filter(|(_, it)| it.ticket == ticket)
            .map(|(_, it)| it.outcome.clone())
            .collect()
    }

    #[track_caller]
    fn outcome(self, lab: &mut Lab, ticket: Ticket) -> Outcome {
        assert!(lab.run_until(Span::secs(20), |it| self.told(it, ticket).iter().any(Outcome::is_final)));
        self.told(lab, ticket).pop().unwrap()
    }

    #[track_caller]
    fn try_once(self, lab: &mut Lab, id: &str, letter: &Letter) -> Outcome {
        let ticket = self.send(lab, id, letter, control(2_000));
        self.outcome(lab, ticket)
    }

    #[track_caller]
    pub(crate) fn deliver(self, lab: &mut Lab, id: &str, letter: &Letter) -> Age {
        match self.try_once(lab, id, letter) {
            Outcome::Delivered(age) => age,
            other => panic!("{other:?}"),
        }
    }
}

impl Feed {
    /// Gives the question, which is on its way.
    fn ask(
        self,
        lab: &mut Lab,
        id: &str,
        actor: ActorId,
        answer: &Letter,
        [ask_within, answer_within]: [i64; 2],
    ) -> (Question, Ticket) {
        let letter = lab.note(actor);
        lab.relay(&letter, answer, control(answer_within));
        let (kind, id) = (letter.kind, SendId::new(id, letter.kind, &[]).unwrap().of_question());
        let ticket = lab
            .with_client(self.0, |it, now| it.send_with_id(now, now, 0, (letter, id), control(ask_within)));
        (Question { actor, kind, id }, ticket)
    }

    fn answer(self, lab: &mut Lab, bytes: usize) -> Letter {
        lab.letter(Address::Client { client: self.0, sender: 0 }, Kind(20), bytes)
    }

    /// The kept answers, which must all come within this time. As many questions have ended before these.
    #[track_caller]
    fn fetch(self, lab: &mut Lab, questions: &[Question], within: Span) -> Vec<Option<Blob>> {
        let (mut fetcher, mut answers, count) = (Fetcher::default(), BTreeMap::new(), questions.len() as u32);
        for (number, &question) in (0..).zip(questions.iter().chain(questions)) {
            fetcher.open(number, question, Instant::LONG_AGO);
        }
        let (until, mut inquiries) = (lab.now() + within, 0);
        while answers.len() < questions.len() {
            assert!(lab.now() < until, "only {} answers came", answers.len());
            lab.with_client(self.0, |client, now| {
                while let Some((inquiry, result)) = client.poll_reply() {
                    answers.extend(fetcher.handle(inquiry, result));
                    inquiries += 1;
                }
                fetcher.advance(now, |shard, query| client.inquire(shard, query, Freshness::Current));
            });
            (0..count).for_each(|number| fetcher.close(number));
            lab.run_for(ms(1));
        }
        assert!(inquiries <= 30 + count / 10, "each of {inquiries} inquiries costs a sync");
        assert!(answers.keys().copied().eq(count..2 * count));
        answers.into_values().map(|answer| answer.map(|it| it.payload)).collect()
    }
}

pub(crate) fn turns_of(lab: &mut Lab, letter: &Letter) -> usize {
    let Address::Actor(actor) = letter.to else { unreachable!() };
    let cause = Cause::Message(note_of(&letter.payload));
    lab.history(actor).body.iter().filter(|seen| seen.cause == cause).count()
}

pub(crate) fn black_out(lab: &mut Lab, lasts: Span) {
    lab.nodes().for_each(|node| lab.cut_power(node));
    lab.run_for(lasts);
    lab.nodes().for_each(|node| lab.restart(node));
}

/// The first two nodes serve on, and hear too few others to let a client key read.
fn lose_the_lease(lab: &mut Lab) {
    (2..NODES).for_each(|number| lab.kill(node(number)));
    lab.run_for(READ_LEASE + Span::secs(1));
}

fn with_settings(adjust: impl FnOnce(&mut Settings)) -> Lab {
    Lab::new(1, |setup| adjust(&mut Arc::make_mut(&mut setup.cluster).settings))
}

#[test]
fn a_repeat_gets_the_first_outcome_after_a_crash_of_its_sender_a_takeover_and_a_full_outage() {
    in_lab(|lab| {
        let large = lab.letter(Address::Actor(planner(0, 1)), Kind(20), 300_000);
        let jobs = [lab.note(planner(0, 0)), lab.note(carrier(0, 0)), large];
        let faults: [fn(&mut Lab); 4] =
            [|_| {}, |_| {}, |lab| lab.kill(node(0)), |lab| black_out(lab, ms(500))];
        for fault in faults {
            fault(lab);
            lab.run_for(Span::secs(2));
            let feed = Feed::start(lab);
            for job in &jobs {
                let (age, now) = (feed.deliver(lab, "job", job), lab.now());
                let turn = lab.turn_of(job).unwrap();
                assert!(now - age.most <= turn.started && turn.ended <= now - age.least, "{age:?} {turn:?}");
            }
            lab.kill(Peer::Client(feed.0));
        }
    });
}

#[test]
fn other_content_is_refused_and_another_key_or_actor_has_ids_of_its_own() {
    in_lab(|lab| {
        let (feed, other_feed) = (Feed::start(lab), Feed::named(lab, "other"));
        let [first, second, elsewhere] = [0, 0, 1].map(|slot| lab.note(planner(0, slot)));
        let held = feed.send(lab, "job", &first, window(200, 1_000));
        for _ in ["while it waits", "once it has run"] {
            assert_eq!(feed.try_once(lab, "job", &second), Outcome::Refused(Reason::IdReused));
            let other_kind = Letter { kind: Kind(21), ..first.clone() };
            assert_eq!(feed.try_once(lab, "job", &other_kind), Outcome::Refused(Reason::IdReused));
            assert!(matches!(feed.outcome(lab, held), Outcome::Delivered(_)));
        }
        assert_eq!(turns_of(lab, &second), 0);
        other_feed.deliver(lab, "job", &second);
        feed.deliver(lab, "job", &elsewhere);
        assert_eq!([first, second, elsewhere].map(|it| turns_of(lab, &it)), [1; 3]);
    });
}

#[test]
fn a_repeat_waits_for_the_first_through_a_takeover_unless_its_own_deadline_is_sooner() {
    in_lab(|lab| {
        let (feed, job) = (Feed::start(lab), lab.note(planner(0, 0)));
        feed.send(lab, "job", &job, window(2_000, 5_000));
        lab.run_for(ms(100));
        lab.kill(Peer::Client(feed.0));
        let feed = Feed::start(lab);
        let repeat = feed.send(lab, "job", &job, control(5_000));
        assert!(matches!(feed.try_once(lab, "job", &job), Outcome::Refused(Reason::IdPending { .. })));
        lab.run_for(ms(100));
        assert_eq!(feed.told(lab, repeat), [Outcome::Accepted]);
        lab.kill(node(0));
        assert!(matches!(feed.outcome(lab, repeat), Outcome::Delivered(_)));
        let told = lab.now();
        assert!(told - lab.turn_of(&job).unwrap().ended < ms(50));
    });
}

/// A feed dies while its job waits for a second. Gives the next run, which has repeated the job.
fn restart_feed(lab: &mut Lab, job: &Letter) -> (Feed, Ticket) {
    let feed = Feed::start(lab);
    feed.send(lab, "job", job, window(1_000, 4_000));
    lab.run_for(ms(100));
    lab.kill(Peer::Client(feed.0));
    let feed = Feed::start(lab);
    (feed, feed.send(lab, "job", job, control(5_000)))
}

#[test]
fn a_stop_supersedes_the_job_that_its_senders_repeat_waits_for() {
    // The stop may overtake the repeat, find a new leader, or have a backlog to fence off.
    for (pause, has_takeover, backlog) in [(0, false, 0), (100, false, 0), (100, true, 0), (100, false, 600)]
    {
        in_lab(|lab| {
            let (job, stop) = (lab.note(carrier(0, 0)), lab.stop(carrier(0, 0)));
            let (feed, repeat) = restart_feed(lab, &job);
            let later = Vec::from_iter((0..backlog).map(|_| lab.letter(job.to, TINY, 4)));
            for (at, letter) in later.iter().enumerate() {
                feed.send(lab, &at.to_string(), letter, control(5_000));
            }
            lab.run_for(ms(pause));
            if has_takeover {
                lab.kill(node(0));
            }
            let terms = terms(Priority::Safety, 100);
            let stop = tidegate_sim::World::send(lab, feed.0, [stop], Together::Independent, terms);
            assert!(matches!(feed.outcome(lab, stop), Outcome::Delivered(_)));
            assert_eq!(feed.outcome(lab, repeat), Outcome::Missed(Reason::Superseded));
            lab.run_for(Span::secs(2));
            assert!(later.iter().chain([&job]).all(|it| turns_of(lab, it) == 0));
        });
    }
}

#[test]
fn a_stop_supersedes_the_job_whose_repeat_is_lost_or_was_refused() {
    #[derive(PartialEq)]
    enum Repeat {
        Overtaken,
        Expired,
        Pending,
        RefusedAtHome,
    }
    for (repeat, has_takeover) in [false, true].into_iter().flat_map(|it| {
        [Repeat::Overtaken, Repeat::Expired, Repeat::Pending, Repeat::RefusedAtHome].map(|way| (way, it))
    }) {
        in_lab(|lab| {
            let [job, others_job, later] = [(); 3].map(|()| lab.note(carrier(0, 0)));
            let (first, feed, other) = (Feed::start(lab), Feed::start(lab), Feed::named(lab, "other"));
            first.send(lab, "job", &job, window(2_000, 4_000));
            let others = other.send(lab, "job", &others_job, window(2_000, 4_000));
            lab.run_for(ms(100));
            lab.kill(Peer::Client(first.0));
            let cut = (repeat != Repeat::Pending).then(|| lab.partition([Peer::Client(feed.0)]));
            let within = match repeat {
                Repeat::Overtaken => 5_000,
                Repeat::RefusedAtHome => 0,
                _ => 30,
            };
            let ticket = feed.send(lab, "job", &job, control(within));
            lab.run_for(ms(if repeat == Repeat::Overtaken { 15 } else { 500 }));
            cut.into_iter().for_each(|it| lab.heal(it));
            let (stop, terms) = (lab.stop(carrier(0, 0)), terms(Priority::Safety, 500));
            let stop = tidegate_sim::World::send(lab, feed.0, [stop], Together::Independent, terms);
            assert!(matches!(feed.outcome(lab, stop), Outcome::Delivered(_)));
            if has_takeover {
                lab.kill(node(0));
            }
            assert!(!matches!(feed.outcome(lab, ticket), Outcome::Delivered(_)));
            assert!(matches!(other.outcome(lab, others), Outcome::Delivered(_)));
            Feed::start(lab).deliver(lab, "later", &later);
            assert_eq!(turns_of(lab, &job), 0);
        });
    }
}

#[test]
fn so_it_does_another_senders_job_but_only_if_its_own_sender_has_repeated_that() {
    for repeats in [true, false] {
        in_lab(|lab| {
            let ([job, own], feed) = ([(); 2].map(|()| lab.note(carrier(0, 0))), Feed::start(lab));
            let first = feed.send(lab, "job", &job, window(500, 4_000));
            lab.run_for(ms(100));
            let cut = lab.partition([Peer::Client(feed.0)]);
            let (letter, name) = if repeats { (&job, "job") } else { (&own, "own") };
            let second = (letter.clone(), SendId::new(name, letter.kind, &letter.payload).unwrap());
            // It is too large a backlog for the stop to take along.
            let filler = lab.letter(Address::Actor(carrier(0, 1)), QUIET, 2_000);
            lab.with_client(feed.0, |client, now| {
                client.send(now, 1, [filler], Together::Independent, control(5_000));
                client.send_with_id(now, now, 1, second, control(5_000))
            });
            lab.run_for(ms(15));
            lab.heal(cut);
            let (stop, terms) = (lab.stop(carrier(0, 0)), terms(Priority::Safety, 500));
            lab.with_client(feed.0, |client, now| client.send(now, 1, [stop], Together::Independent, terms));
            assert_eq!(matches!(feed.outcome(lab, first), Outcome::Delivered(_)), !repeats);
            assert_eq!(turns_of(lab, &job), usize::from(!repeats));
        });
    }
}

#[test]
fn a_repeat_holds_back_its_senders_later_messages_and_no_others() {
    for has_takeover in [false, true] {
        in_lab(|lab| {
            let [job, next] = [(); 2].map(|()| lab.note(planner(0, 0)));
            let (feed, repeat) = restart_feed(lab, &job);
            let later = feed.send(lab, "next", &next, control(5_000));
            let other = lab.send_note(planner(0, 0), control(100));
            lab.expect_delivered(&other);
            lab.run_for(ms(100));
            if has_takeover {
                lab.kill(node(0));
            }
            assert!([repeat, later].iter().all(|&it| matches!(feed.outcome(lab, it), Outcome::Delivered(_))));
            assert!(lab.turn_of(&job).unwrap().ended <= lab.turn_of(&next).unwrap().started);
        });
    }
}

#[test]
fn no_message_behind_a_repeat_is_accepted_for_a_deadline_before_the_firsts() {
    in_lab(|lab| {
        let job = lab.note(planner(0, 0));
        let (feed, _) = restart_feed(lab, &job);
        let later = ["a", "b", "c"].map(|id| {
            let letter = lab.note(planner(0, 0));
            lab.run_for(ms(20));
            feed.send(lab, id, &letter, control(500))
        });
        for ticket in later {
            assert!(!matches!(feed.outcome(lab, ticket), Outcome::Delivered(_)));
            assert!(!feed.told(lab, ticket).contains(&Outcome::Accepted));
        }
    });
}

#[test]
fn repeats_in_one_frame_share_one_turn_or_one_failure_and_a_failure_frees_the_id() {
    in_lab(|lab| {
        let (feed, job) = (Feed::start(lab), lab.note(planner(0, 0)));
        lab.script(&job, |_, _| std::panic::resume_unwind(Box::new("scripted")));
        for ticket in [(); 3].map(|()| feed.send(lab, "job", &job, control(500))) {
            assert!(matches!(feed.outcome(lab, ticket), Outcome::Missed(Reason::HandlerFailed(_))));
        }
        lab.script(&job, |_, _| {});
        for ticket in [(); 3].map(|()| feed.send(lab, "job", &job, control(500))) {
            assert!(matches!(feed.outcome(lab, ticket), Outcome::Delivered(_)));
        }
        assert_eq!(turns_of(lab, &job), 1);
    });
}

#[test]
fn two_runs_that_send_one_large_message_at_once_cause_one_turn() {
    in_lab(|lab| {
        let job = lab.letter(Address::Actor(carrier(0, 0)), Kind(20), 2 << 20);
        let tries =
            [Feed::start(lab), Feed::start(lab)].map(|it| (it, it.send(lab, "job", &job, control(5_000))));
        let outcomes = tries.map(|(feed, ticket)| feed.outcome(lab, ticket));
        assert!(outcomes.iter().any(|it| matches!(it, Outcome::Delivered(_))), "{outcomes:?}");
        assert_eq!(turns_of(lab, &job), 1);
    });
}

#[test]
fn a_repeat_is_delivered_although_the_first_made_its_actor_retire() {
    in_lab(|lab| {
        let (feed, job) = (Feed::start(lab), lab.note(planner(0, 0)));
        lab.script(&job, |turn, _| turn.retire());
        feed.deliver(lab, "job", &job);
        assert_eq!(feed.try_once(lab, "other", &job), Outcome::Refused(Reason::Retired));
        feed.deliver(lab, "job", &job);
    });
}

#[test]
fn a_stop_cannot_have_an_id() {
    in_lab(|lab| {
        let (feed, stop) = (Feed::start(lab), lab.stop(carrier(0, 0)));
        let ticket = feed.send(lab, "stop", &stop, terms(Priority::Safety, 20));
        assert_eq!(feed.outcome(lab, ticket), Outcome::Refused(Reason::SafetyCannotWait));
    });
}

#[test]
fn an_id_is_kept_for_its_time_of_which_a_full_outage_takes_nothing() {
    with_settings(|it| it.keep_ids_for = Some(Span::secs(6))).run(|lab| {
        let (feed, job) = (Feed::start(lab), lab.note(planner(0, 0)));
        feed.deliver(lab, "job", &job);
        black_out(lab, Span::secs(10));
        lab.run_for(ms(5_800));
        feed.deliver(lab, "job", &job);
        assert_eq!(turns_of(lab, &job), 1);
        lab.run_for(Span::secs(2));
        feed.deliver(lab, "job", &job);
        assert_eq!(turns_of(lab, &job), 2);
    });
}

#[test]
fn by_default_an_id_is_kept_for_an_hour_and_then_until_its_room_is_needed() {
    const ROOM: usize = 4_096;
    with_settings(|it| it.shard_memory = ROOM * 64).run(|lab| {
        let (feed, filler) = (Feed::start(lab), lab.letter(Address::Actor(planner(0, 1)), TINY, 4));
        let [oldest, newest, new] = [(); 3].map(|()| lab.note(planner(0, 0)));
        feed.deliver(lab, "oldest", &oldest);
        for number in 2..ROOM {
            feed.send(lab, &number.to_string(), &filler, control(500));
            lab.run_for(Span::micros(100));
        }
        feed.deliver(lab, "newest", &newest);
        lab.run_for(Span::secs(3_590));
        assert!(matches!(feed.try_once(lab, "new", &new), Outcome::Refused(Reason::IdsFull { .. })));
        lab.run_for(Span::secs(60));
        feed.deliver(lab, "oldest", &oldest);
        assert_eq!(turns_of(lab, &oldest), 1);
        for (id, job) in [("new", &new), ("newest", &newest), ("oldest", &oldest)] {
            feed.deliver(lab, id, job);
        }
        assert_eq!([new, newest, oldest].map(|it| turns_of(lab, &it)), [1, 1, 2]);
    });
}

#[test]
fn a_full_table_refuses_new_ids_answers_old_ones_and_gives_its_memory_back() {
    const ROOM: usize = 16_384;
    with_settings(|it| (it.shard_memory, it.keep_ids_for) = (ROOM * 64, Some(Span::secs(8)))).run(|lab| {
        let (before, feed) = (lab.footprint(), Feed::start(lab));
        let job = lab.letter(Address::Actor(planner(0, 0)), TINY, 4);
        let send_all = |lab: &mut Lab, count: usize| {
            for number in 0..count {
                feed.send(lab, &number.to_string(), &job, control(500));
                lab.run_for(Span::micros(100));
            }
            lab.run_for(ms(100));
            let reports = std::mem::take(&mut lab.journal(feed.0).reports);
            reports.iter().filter(|(_, it)| matches!(it.outcome, Outcome::Delivered(_))).count()
        };
        let counters = |lab: &Lab| lab.status(NodeId(0)).unwrap().counters;
        assert_eq!([ROOM + 100, ROOM].map(|count| send_all(lab, count)), [ROOM; 2]);
        assert_eq!(counters(lab).delivered[Priority::Control as usize], ROOM as u64);
        assert!(counters(lab).ran_at_once > ROOM as u64 * 9 / 10, "an id keeps no message from being plain");

        let Outcome::Refused(Reason::IdsFull { retry_after }) = feed.try_once(lab, "new", &job) else {
            panic!()
        };
        let without_id = lab.send_note(planner(0, 0), control(100));
        lab.expect_delivered(&without_id);
        lab.run_for(retry_after);
        feed.deliver(lab, "new", &job);
        lab.run_for(Span::secs(10));
        assert_eq!(lab.footprint().growth_since(&before).get("kept_ids"), None);
    });
}

#[test]
fn an_answer_is_kept_although_its_turn_takes_longer_to_log_than_the_answer_has() {
    in_lab(|lab| {
        let feed = Feed::start(lab);
        let answer = feed.answer(lab, 2 << 20);
        let (question, ticket) = feed.ask(lab, "job", carrier(0, 0), &answer, [5_000, 15]);
        assert!(matches!(feed.outcome(lab, ticket), Outcome::Delivered(_)));
        assert!(feed.fetch(lab, &[question], Span::secs(2)) == [Some(answer.payload)]);
    });
}

#[test]
fn every_delivered_question_gets_its_first_answer_for_any_size_cut_or_number() {
    for (count, is_cut_off) in [(1, true), (40, false), (1_000, false), (1_000, true)] {
        in_lab(|lab| {
            restart_with(lab, 0..NODES, &cluster(NODES));
            lab.run_for(Span::secs(4));
            let (feed, mut rng) = (Feed::start(lab), tidegate_sim::Rng::with_seed(count));
            let (mut questions, mut answers) = (Vec::new(), Vec::new());
            for number in 0..count {
                let bytes = rng.usize(4..if number % 20 == 0 && number < 200 { 300_000 } else { 100 });
                let (answer, actor) =
                    (feed.answer(lab, bytes), [planner(0, 0), carrier(0, 0)][rng.usize(..2)]);
                let (question, ticket) =
                    feed.ask(lab, &number.to_string(), actor, &answer, [5_000, [5, 300][rng.usize(..2)]]);
                assert!(matches!(feed.outcome(lab, ticket), Outcome::Delivered(_)));
                questions.push(question);
                answers.push(Some(answer.payload));
            }
            lab.kill(Peer::Client(feed.0));
            let feed = Feed::start(lab);
            if is_cut_off {
                lose_the_lease(lab);
                // A read that gets no answer is in nobody's way.
                let (shard, query) = (carrier(0, 0).shard, inquiry::Query::Stops);
                lab.with_client(feed.0, |it, _| it.inquire(shard, query, Freshness::Current));
            }
            assert!(feed.fetch(lab, &questions, Span::secs(2)) == answers);
        });
    }
}

#[test]
fn answers_count_towards_the_room_for_ids_and_are_forgotten_with_them() {
    let lab = with_settings(|it| (it.shard_memory, it.keep_ids_for) = (1 << 20, Some(Span::secs(5))));
    lab.run(|lab| {
        let (feed, before) = (Feed::start(lab), lab.footprint().without_clients());
        let ask = |lab: &mut Lab, name: &str| {
            let answer = feed.answer(lab, 100_000);
            let (question, ticket) = feed.ask(lab, name, planner(0, 0), &answer, [300, 300]);
            (feed.outcome(lab, ticket), question, answer.payload)
        };
        let kept = |lab: &mut Lab, question| feed.fetch(lab, &[question], ms(500)).remove(0);
        let all = Vec::from_iter((0..12).map(|at| ask(lab, &at.to_string())));
        assert!(all[..11].iter().all(|it| matches!(it.0, Outcome::Delivered(_))));
        assert!(matches!(all[11].0, Outcome::Refused(Reason::IdsFull { .. })));
        lab.kill(node(0));
        assert_eq!(kept(lab, all[3].1).as_ref(), Some(&all[3].2));
        lab.restart(NodeId(0));
        lab.run_for(Span::secs(8));
        assert_eq!(kept(lab, all[3].1), None);
        assert!(!lab.footprint().growth_since(&before).keys().any(|it| it.contains("answer")));
    });
}

#[test]
fn a_zone_that_is_cut_off_tells_an_operator_of_a_parking_and_nothing_else() {
    in_lab(|lab| {
        restart_with(lab, 0..NODES, &cluster(NODES));
        lab.run_for(Span::secs(4));
        let reader = Grant { operator: false, reads: true, ..Grant::everything() };
        let [operator, reader] = [Grant::everything(), reader].map(|it| lab.add_client_with_key("key", it));
        lose_the_lease(lab);
        let shard = carrier(0, 0).shard;
        lab.with_client(operator, |it, now| it.order(now, shard, Order::Park(0)));
        lab.run_for(ms(500));
        let mut inquire = |client, query| {
            lab.with_client(client, |it, _| it.inquire(shard, query, Freshness::Current));
            lab.run_for(Span::secs(4));
            lab.with_client(client, |it, _| it.poll_reply()).unwrap().1.map(|it| it.finding)
        };
        let parking = inquire(operator, inquiry::Query::Parking(0));
        assert!(
            matches!(parking, Ok(inquiry::Finding::Parking { is_living: true, mark: Some(_) })),
            "{parking:?}"
        );
        assert_eq!(inquire(reader, inquiry::Query::Parking(0)).err(), Some(inquiry::NoReply::Forbidden));
        assert_eq!(inquire(operator, inquiry::Query::Fleet).err(), Some(inquiry::NoReply::Silent));
    });
}
