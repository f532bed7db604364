//! Needless waits, what misses in them, and the reasons that are given.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use super::has_expired;
use crate::{
    lab::*,
    ruled_backlogs::{send, under},
    seats::{CHANGES, SHARD},
    slices::Flooder,
};

#[test]
#[should_panic(expected = "known-20")]
fn a_zone_that_stays_down_after_a_blackout_closes_no_interlock_that_it_never_used() {
    let rule = "interlock = { message = 'work', after = 'enter', until = 'leave', \
                shared = true, kept_by = 'Equipment-0-0' }";
    let works_with = |nodes: u32| {
        let mut lab = under(rule, Span::micros(20));
        let client = Flooder::new(&mut lab);
        for name in ["enter", "leave"] {
            send(&mut lab, &client, carrier(0, 0), name, control(500));
            lab.run_for(ms(600));
        }
        lab.nodes().for_each(|node| lab.cut_power(node));
        (0..nodes).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(Span::secs(10));
        let work = send(&mut lab, &client, carrier(0, 0), "work", control(1_000));
        lab.run_for(Span::secs(2));
        client.delivered(&lab, work) == 1
    };
    assert!(works_with(NODES));
    assert!(works_with(3), "known-20");
}

/// Node 0 loses the end of its log, and an election goes on without it. Before node 2 has an entry of the new term,
/// node 0 is given a copy that has that end. Two logs then disagree, and the third agrees with both.
#[test]
#[should_panic(expected = "ties-1")]
fn an_end_that_never_counted_gives_way_to_the_election_that_went_on_without_it() {
    for seed in 1..=20 {
        let mut lab = Lab::new(seed, |_| {});
        let short = lab.copy_disk(NodeId(0));
        lab.stop_crane();
        lab.run_for(ms(50));
        (1..3).for_each(|number| lab.kill(node(number)));
        lab.send_stop([carrier(0, 0)]);
        lab.run_for(ms(5));
        lab.kill(node(0));
        let long = lab.copy_disk(NodeId(0));
        lab.replace_disk(NodeId(0), short);
        (0..3).for_each(|number| lab.restart(NodeId(number)));
        // A vote writes the term's epoch, with which the replica's note on its disk begins.
        let epoch = |world: &World| world.copy_disk(NodeId(2)).shards[&SHARD].meta[0];
        let before = epoch(&lab);
        assert!(lab.run_until(CHANGES, |world| epoch(world) > before), "node 2 did not vote");
        let cut = lab.impair(Ends::only([node(1)]), Ends::only([node(2)]), true, Conditions::CUT);
        lab.run_for(ms(20));
        if lab.leaders(SHARD) != [NodeId(1)] {
            continue;
        }
        lab.kill(node(1));
        lab.replace_disk(NodeId(0), long);
        lab.heal(cut);
        (0..2).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(CHANGES * 2);
        assert_eq!(lab.leaders(SHARD).len(), 1, "ties-1: {:?}", lab.waits());
    }
}

#[test]
#[should_panic(expected = "known-12")]
fn a_new_leader_names_the_rule_that_held_a_message_until_its_deadline() {
    let mut lab = under("requires = { message = 'leave', after = 'enter' }", Span::micros(20));
    let client = Flooder::new(&mut lab);
    send(&mut lab, &client, planner(0, 0), "leave", control(500));
    lab.run_for(ms(490));
    lab.kill(node(0));
    lab.run_for(Span::secs(2));
    assert_eq!(client.count(&lab, has_expired), 0, "known-12");
}
