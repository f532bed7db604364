//! A turn's limit binds what leaves the cluster.

use tidegate::{Span, prelude::*, proto::Peer};

use crate::site::*;

fn drive(steps: &[Step]) -> Drive {
    Drive { steps: steps.into() }
}

/// A `drive` that commands `machine/0`'s motor, in a group with `machine/1`.
fn send_group(site: &mut Site) {
    let group = Group::atomic().with(site.at[0], &drive(&[Step::Command])).with(site.at[1], &Chat::default());
    site.sim.session(|session| session.sender(4).send_group(group, control(500))).unwrap();
}

/// Such a group after a permit, with the other member's node paused at each moment of it.
fn stalled_groups(rules: &str) -> impl Iterator<Item = Site> {
    (0..30_000).step_by(250).map(|after| {
        let mut site = Site::with("machine/0", rules, Defects::default());
        site.sim.send(site.at[0], &Permit::default(), control(20));
        send_group(&mut site);
        site.sim.run_for(micros(after));
        site.sim.world().pause(node(1));
        site
    })
}

#[test]
fn commands_and_replies_expire_with_the_tightest_rule() {
    let cases = [
        ("", 1000..1030),
        ("deadline = [{ message = 'drive', within = '80ms' }]", 70..81),
        ("requires = [{ message = 'drive', after = 'permit', within = '150ms' }]", 100..151),
        (
            "deadline = [{ message = 'drive', within = '200ms' }]
             requires = [{ message = 'drive', after = 'permit', within = '150ms', shared = true }]",
            100..151,
        ),
    ];
    for (rules, life) in cases {
        let mut site = Site::new(rules);
        assert!(site.passes(0, &Permit::default()));
        let sent = site.sim.session(|session| session.now());
        site.sim.send(site.at[0], &drive(&[Step::Command, Step::Reply]), control(50));
        let commands = site.watch(0, 60).into_iter().map(|(_, command)| command);
        let lives: Vec<_> =
            commands.chain(site.sim.replies()).map(|it| (it.expires - sent).0 / 1_000_000).collect();
        assert!(lives.len() == 2 && lives.iter().all(|it| life.contains(it)), "{lives:?} under {rules}");
    }
}

#[test]
fn a_groups_window_binds_its_commands() {
    let mut site = Site::new("");
    let sent = site.sim.session(|session| session.now());
    send_group(&mut site);
    assert!(site.watch(0, 100)[0].1.expires - sent <= Span::millis(500));

    let mut site = Site::new("atomic = [{ members = ['drive', 'drive'], within = '50ms' }]");
    (0..2).for_each(|machine| _ = site.sim.send(site.at[machine], &drive(&[Step::Command]), control(900)));
    let sent = site.sim.session(|session| session.now());
    let (at, command) = site.watch(0, 100).remove(0);
    assert!(command.expires - sent <= Span::millis(at as i64 + 51));
}

#[test]
fn a_message_to_an_actor_has_the_limit_only_if_it_is_passed_on() {
    for limited in [false, true] {
        let mut site = Site::new("deadline = [{ message = 'drive', within = '80ms' }]");
        assert!(site.passes(0, &drive(&[Step::Tell { to: 1, release: 200, limited }])));
        site.sim.run_for(secs(1));
        assert_eq!(
            [site.state(1).chats, site.state(0).reports.len()],
            [usize::from(!limited), usize::from(limited)]
        );
    }
}

const INTERLOCK: &str = "interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]";
const SUPERSEDED: (bool, Outcome) = (false, Outcome::Missed(Reason::Superseded));

#[test]
fn a_command_that_awaits_a_verdict_is_superseded_when_its_interlock_closes() {
    let mut superseded = 0;
    for mut site in stalled_groups(INTERLOCK) {
        assert!(site.sim.deliver(site.at[0], &Stop {}, safety()).is_delivered());
        let seen = site.watch(0, 600);
        assert!(seen.iter().all(|(at, _)| *at < 5), "{seen:?}");
        superseded += usize::from(site.state(0).reports == [SUPERSEDED]);
    }
    assert!(superseded > 0, "no pause caught a turn before its verdict");
}

#[test]
fn a_command_that_was_lost_is_not_repeated_once_its_rule_has_closed() {
    let revocable = "requires = [{ message = 'drive', after = 'permit', revoked_by = 'revoke' }]";
    let parking = "interlock = [{ message = 'drive', after = 'revoke', until = 'permit' }]";
    for (rule, kills, closes) in
        [(revocable, false, true), (revocable, true, true), (parking, true, true), (parking, true, false)]
    {
        let mut site = Site::new(rule);
        assert!(site.passes(0, &Permit::default()));
        let closing = later(if closes { "revoke" } else { "park" }, 150, 0, &[]);
        site.run(0, &[later("drive", 100, 0, &[Step::Command]), closing]);
        let cut = site.sim.world().partition((0..3).map(node).collect::<Vec<Peer>>());
        site.sim.run_for(millis(200));
        if kills {
            site.sim.world().kill(node(0));
        }
        site.sim.run_for(millis(300));
        site.sim.world().heal(cut);
        assert_eq!(site.watch(0, 1500).len(), usize::from(!closes), "{rule}");
        assert_eq!(site.state(0).reports, if closes { vec![SUPERSEDED] } else { Vec::new() }, "{rule}");
    }
}

#[test]
fn a_turn_that_closes_a_rule_behind_itself_keeps_its_commands() {
    let mut site = Site::new(
        "interlock = [{ message = 'drive', after = 'drive', until = 'park', at_most = 2 }]
         requires = [{ message = 'drive', after = 'permit', revoked_by = 'revoke', once = true }]",
    );
    (0..2).for_each(|_| assert!(site.passes(0, &Permit::default())));
    (0..2).for_each(|_| _ = site.sim.send(site.at[0], &drive(&[Step::Command]), control(100)));
    assert_eq!(site.watch(0, 200).len(), 2);
}

#[test]
fn no_command_of_an_earlier_turn_follows_an_alarms_stop_to_the_motor() {
    let rule = "demand = [{ after = 'permit', expect = 'permit', within = '40ms', \
                otherwise = { send = 'stop', to = 'motor/0', priority = 'safety', deadline = '20ms' } }]";
    // A pause may have the group run again. Slow disks only hold its verdict back.
    let slowed = (0..45).flat_map(|after| [1, 3, 6].map(|sync| (after, sync))).map(|(after, sync)| {
        let mut site = Site::with("machine/0", rule, Defects::default());
        site.sim.send(site.at[0], &Permit::default(), control(20));
        site.sim.run_for(millis(after));
        (0..3).for_each(|node| site.sim.world().slow_disk(tidegate::NodeId(node), Span::millis(sync)));
        send_group(&mut site);
        site
    });
    let mut superseded = 0;
    for mut site in stalled_groups(rule).chain(slowed) {
        let seen = site.watch(0, 600);
        let stop = seen.iter().position(|(_, command)| command.message::<Stop>().is_some()).unwrap();
        let machine = site.state(0);
        for Run(began) in seen[stop..].iter().filter_map(|(_, command)| command.message()) {
            assert!((began - machine.time_of("permit")).most >= Span::millis(40));
        }
        superseded += usize::from(machine.reports == [SUPERSEDED]);
    }
    assert!(superseded > 0, "no pause caught a turn before its verdict");
}

#[test]
fn a_lost_command_is_not_repeated_once_another_shard_has_closed_its_rule() {
    let rules = [
        "requires = [{ message = 'drive', after = 'permit', revoked_by = 'revoke', shared = true }]",
        "interlock = [{ message = 'drive', after = 'revoke', until = 'permit', shared = true }]",
        "interlock = [{ message = 'drive', after = 'revoke', until = 'permit', shared = true, at_most = 2 }]",
    ];
    for (rule, killed, closings) in rules.into_iter().flat_map(|rule| {
        [(None, 2), (Some(0), 2), (Some(1), 2), (Some(2), 2), (None, 1), (None, 0)]
            .map(|(killed, n)| (rule, killed, n))
    }) {
        let mut site = Site::new(rule);
        assert!(site.passes(0, &Permit::default()));
        for machine in 0..=closings {
            let step = if machine == 0 {
                later("drive", 100, 0, &[Step::Command])
            } else {
                later("revoke", 250, 200, &[])
            };
            site.sim.send(site.at[machine], &Chat { steps: vec![step] }, control(20));
        }
        site.sim.run_for(millis(20));
        let cut = site.sim.world().partition((0..3).map(node).collect::<Vec<Peer>>());
        site.sim.run_for(millis(180));
        killed.into_iter().for_each(|killed| site.sim.world().kill(node(killed)));
        site.sim.run_for(millis(400));
        site.sim.world().heal(cut);
        let is_closed = closings > usize::from(rule.contains("at_most"));
        assert_eq!(site.watch(0, 1500).len(), usize::from(!is_closed), "{rule} {killed:?} {closings}");
        assert_eq!(site.state(0).reports, if is_closed { vec![SUPERSEDED] } else { Vec::new() }, "{rule}");
    }
}

#[test]
fn a_reports_command_is_not_withdrawn_with_those_of_the_turn_that_sent() {
    let mut site = Site::new("interlock = [{ message = 'drive', after = 'revoke', until = 'permit' }]");
    let heavy = later("drive", 100, 0, &[Step::Weigh(2_000_000), Step::CommandOnRefusal]);
    site.run(0, &[heavy, later("revoke", 500, 0, &[])]);
    let cut = site.sim.world().partition((0..3).map(node).collect::<Vec<Peer>>());
    site.sim.run_for(millis(600));
    site.sim.world().heal(cut);
    assert_eq!(site.watch(0, 1000).len(), 1);
    assert_eq!(site.state(0).count("revoke"), 1);
}
