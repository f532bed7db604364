//! `since` gives a reader a place in the log. From there on it gets everything, whatever a leader's wall clock shows.

use tidegate_proto::{
    history::{Filter, Found, Since},
    inquiry::{Finding, Freshness, Query},
    topics::Wanted,
    *,
};

use crate::{
    lab::*,
    topic_files::SHARD,
    topics::{Reader, all_of, deliver},
};

const HOUR: Span = Span::secs(3_600);

fn set_clocks(lab: &mut Lab, ahead: Span) {
    lab.nodes().for_each(|node| lab.set_wall_clock(node, ahead));
}

fn from_now(lab: &mut Lab) -> Filter {
    lab.run_for(Span::secs(2));
    let time = lab.now().0 / 1000;
    lab.run_for(ms(50));
    Filter { since: Some(Since { time, asked_at: time }), ..Filter::default() }
}

#[test]
fn a_reader_gets_exactly_the_records_after_its_time_from_the_ring_and_from_files() {
    for (bytes, wrong) in [0, 60_000].into_iter().flat_map(|bytes| [-1, 1].map(|sign| (bytes, HOUR * sign))) {
        in_lab(|lab| {
            let publish = |lab: &mut Lab, clocks: &[(Span, usize)]| {
                let mut all = Vec::new();
                for &(ahead, count) in clocks {
                    set_clocks(lab, ahead);
                    all.extend((0..count).map(|_| deliver(lab, planner(0, 0), "moves", bytes)));
                }
                all
            };
            publish(lab, &[(Span::ZERO, 5), (wrong, 5), (Span::ZERO, 5)]);
            let wanted = Wanted { filter: from_now(lab), ..all_of("moves") };
            let live = Reader::start(lab, wanted.clone());
            // Its file would end in a record with a wrong time.
            let all = publish(lab, &[(Span::ZERO, 1), (wrong, 15), (Span::ZERO, 5), (wrong, 5)]);
            let late = Reader::start(lab, wanted);
            lab.run_for(Span::secs(1));
            assert_eq!([live.found(SHARD), late.found(SHARD)], [&all[..]; 2], "{bytes} {wrong:?}");
        });
    }
}

#[test]
fn the_history_gives_exactly_the_events_after_a_time() {
    for wrong in [-1, 1].map(|sign| HOUR * sign) {
        in_lab(|lab| {
            let stop = |lab: &mut Lab, ahead| {
                set_clocks(lab, ahead);
                let letter = lab.stop(carrier(0, 0));
                let sent = lab.send(&letter, terms(Priority::Safety, 300));
                lab.expect_delivered(&sent);
                lab.run_for(ms(100));
            };
            let count = |lab: &mut Lab, filter| {
                let asker = lab.client;
                let query = Query::History { from: Default::default(), filter };
                lab.with_client(asker, |client, _| {
                    client.inquire(carrier(0, 0).shard, query, Freshness::Current)
                });
                lab.run_for(ms(500));
                let (_, reply) = lab.with_client(asker, |client, _| client.poll_reply()).unwrap();
                let Finding::History(page) = reply.unwrap().finding else { panic!("no page") };
                page.found.iter().filter(|(.., found)| matches!(found, Found::Record(_))).count()
            };
            [wrong, Span::ZERO].into_iter().for_each(|ahead| stop(lab, ahead));
            let (before, filter) = (count(lab, Filter::default()), from_now(lab));
            [Span::ZERO, wrong, Span::ZERO].into_iter().for_each(|ahead| stop(lab, ahead));
            let after = count(lab, Filter::default()) - before;
            assert!(after >= 3 && count(lab, filter) == after, "{wrong:?}");
        });
    }
}
