//! A tap shows an endpoint's commands, says where it may lack some, and costs the gateway nothing.

use tidegate_proto::{
    history::{Ending, Gap, Happened},
    inquiry::{Freshness, NoReply, Query},
    *,
};

use crate::{history::Reader, lab::*, puppet::*};

const BEGUN: Happened = Happened::Tapped { endpoint: GATEWAY, after_gap: false };
const BEGUN_AGAIN: Happened = Happened::Tapped { endpoint: GATEWAY, after_gap: true };

fn news(tap: &mut Reader, lab: &mut Lab) -> Vec<Happened> {
    tap.read_pages(lab, Freshness::Leader, |from| Query::Commands { endpoint: GATEWAY, from });
    std::mem::take(&mut tap.happened)
}

fn tap(lab: &mut Lab) -> Reader {
    let mut tap = Reader::new(lab);
    assert_eq!(news(&mut tap, lab), [BEGUN]);
    tap
}

fn commands(happened: Vec<Happened>) -> Vec<(u32, Ending)> {
    let command = |what| match what {
        Happened::Command { to: GATEWAY, letter, ending, .. } => (note_of(&letter.payload.unwrap()), ending),
        other => panic!("{other:?}"),
    };
    happened.into_iter().map(command).collect()
}

/// Has carrier 0 send a command, and gives its note.
fn order(lab: &mut Lab, priority: Priority, bytes: usize) -> u32 {
    let trigger =
        if priority == Priority::Safety { lab.stop(carrier(0, 0)) } else { lab.note(carrier(0, 0)) };
    let command = lab.letter(Address::Endpoint(GATEWAY), Kind(20), bytes);
    lab.relay(&trigger, &command, terms(priority, 20));
    lab.send(&trigger, terms(priority, 20));
    lab.run_for(ms(10));
    note_of(&command.payload)
}

#[test]
fn each_tap_has_what_the_gateway_is_handed_from_its_start_on() {
    in_lab(|lab| {
        let (gateway, mut first) = (lab.attach_gateway(), tap(lab));
        let orders = |lab: &mut Lab| {
            let notes =
                [Priority::Control, Priority::Safety, Priority::Normal].map(|it| order(lab, it, 1_000));
            lab.run_for(ms(300));
            notes.map(|note| (note, Ending::Delivered))
        };
        let (early, mut second, late) = (orders(lab), tap(lab), orders(lab));
        let all = [early, late.clone()].concat();
        assert_eq!(commands(news(&mut first, lab)), all);
        assert_eq!(commands(news(&mut second, lab)), late);
        assert_eq!(lab.handed_to(gateway), all.iter().map(|it| it.0).collect::<Vec<_>>());
        assert!(news(&mut first, lab).is_empty() && lab.journal(gateway).detached.is_empty());
    });
}

#[test]
fn a_tap_that_is_not_read_delays_no_command_and_is_told_what_it_has_missed() {
    Lab::new(1, |_| {}).run(|lab| {
        let (gateway, mut tap) = (lab.attach_gateway(), tap(lab));
        let mut notes = Vec::new();
        for _ in 0..700 {
            notes.push(order(lab, Priority::Control, 4_000));
            assert_eq!(lab.handed_to(gateway).last(), notes.last());
        }
        lab.run_for(ms(300));
        let kept: Vec<_> = commands(news(&mut tap, lab)).into_iter().map(|it| it.0).collect();
        let [Gap::Dropped(dropped)] = tap.gaps[..] else { panic!("{:?}", tap.gaps) };
        assert_eq!(kept, notes[dropped as usize..]);

        lab.run_for(Span::secs(11));
        order(lab, Priority::Control, 4);
        assert_eq!(news(&mut tap, lab), [BEGUN_AGAIN]);
    });
}

#[test]
fn a_tap_tells_of_a_gap_at_a_takeover_and_shows_commands_that_fail() {
    in_lab(|lab| {
        let (gateway, mut tap) = (lab.attach_gateway(), tap(lab));
        lab.kill(node(0));
        lab.run_for(ms(500));
        assert_eq!(news(&mut tap, lab), [BEGUN_AGAIN]);
        lab.kill(Peer::Client(gateway));
        let note = order(lab, Priority::Control, 4);
        lab.run_for(ms(300));
        assert_eq!(commands(news(&mut tap, lab)), [(note, Ending::Unconfirmed)]);
    });
}

#[test]
fn a_tap_needs_the_right_to_read_and_an_endpoint_of_the_shard() {
    Lab::new(1, |_| {}).run(|lab| {
        let sender = lab.add_client(Grant { operator: false, reads: false, ..Grant::everything() });
        let query = Query::Commands { endpoint: GATEWAY, from: Default::default() };
        lab.with_client(sender, |client, _| client.inquire(ShardId(0), query, Freshness::Leader));
        lab.run_for(ms(500));
        let (_, reply) = lab.with_client(sender, |client, _| client.poll_reply()).unwrap();
        assert_eq!(reply.unwrap_err(), NoReply::Forbidden);

        let mut reader = Reader::new(lab);
        reader.read_pages(lab, Freshness::Leader, |from| Query::Commands {
            endpoint: EndpointId(u32::MAX),
            from,
        });
        assert_eq!(reader.happened, []);
    });
}
