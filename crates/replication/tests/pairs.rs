//! What a pair's election says of the entries that its winner lacks.

use tidegate_base::{NodeId, StoredShard, Write};
use tidegate_replication::{Action, Message, Replica, Role, Seats, Wait};

const MEMBERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

struct Shard {
    replicas: [Replica; 3],
    disks: [StoredShard; 3],
    runs: [u64; 3],
    /// Whether a new leader logs an entry. Otherwise it steps down.
    can_lead: bool,
}

impl Shard {
    /// Node 1 leads, and node 2 is out.
    fn pair() -> Self {
        let replicas = MEMBERS.map(|node| Replica::new(node, MEMBERS, &StoredShard::default()));
        let mut shard = Self { replicas, disks: Default::default(), runs: [0; 3], can_lead: true };
        (0..3).for_each(|at| shard.restart(at, StoredShard::default()));
        shard.run(&[0, 1, 2]);
        assert!(shard.replicas[0].hand_over(MEMBERS[1]));
        shard.run(&[0, 1, 2]);
        let seats = Seats::first(MEMBERS).vacate(MEMBERS[2]).unwrap();
        shard.replicas.iter_mut().for_each(|replica| replica.learn_seats(seats));
        shard.run(&[0, 1]);
        shard
    }

    fn restart(&mut self, at: usize, disk: StoredShard) {
        self.replicas[at] = Replica::new(MEMBERS[at], MEMBERS, &disk);
        self.replicas[at].set_zone(MEMBERS.into());
        (self.disks[at], self.runs[at]) = (disk, self.runs[at] + 1);
        for other in (0..3).filter(|&other| other != at) {
            self.replicas[other].handle_restart(MEMBERS[at], self.runs[at]);
        }
    }

    /// Lets these nodes talk among themselves for a while.
    fn run(&mut self, connected: &[usize]) {
        for &at in connected.iter().cycle().take(30) {
            let replica = &mut self.replicas[at];
            if replica.role() == Role::Recovering && replica.leader().is_none() {
                replica.probe();
            }
            let appends = MEMBERS.into_iter().filter(|&to| to != MEMBERS[at]);
            let mut messages =
                Vec::from_iter(appends.filter_map(|to| Some((to, replica.append_for(to, true)?))));
            messages.extend(replica.ack(true));
            messages.iter().for_each(|(to, message)| self.pass(at, *to, message, connected));
            self.settle(connected);
        }
    }

    fn settle(&mut self, connected: &[usize]) {
        while let Some((at, action)) = (0..3).find_map(|at| Some((at, self.replicas[at].poll()?))) {
            match action {
                Action::Send(to, message) => self.pass(at, to, &message, connected),
                Action::Write(number, write) => {
                    let disk = &mut self.disks[at];
                    match write {
                        Write::Meta(meta) => disk.meta = meta,
                        Write::Entry(entry) => {
                            disk.entries.truncate(entry.position.index as usize - 1);
                            disk.entries.push(entry);
                        }
                        Write::Install(_) => disk.entries.clear(),
                    }
                    self.replicas[at].handle_synced(number);
                }
                Action::Lead(_) if self.can_lead => self.replicas[at].propose([0][..].into()),
                Action::Lead(_) => self.replicas[at].step_down(),
                _ => {}
            }
        }
    }

    fn pass(&mut self, at: usize, to: NodeId, message: &Message, connected: &[usize]) {
        let (run, mark) = ((self.runs[at], self.replicas[at].ticket()), self.replicas[at].seats().mark());
        let replica = &mut self.replicas[to.0 as usize];
        let is_linked = connected.contains(&at) && connected.contains(&(to.0 as usize));
        if is_linked && replica.admits(MEMBERS[at], run, mark, message) {
            replica.handle(MEMBERS[at], message);
        }
    }

    /// Node 2 gets its seat back, and node 1 starts on this disk before node 2 has caught up.
    fn return_to(&mut self, disk: StoredShard) {
        let seats = self.replicas[0].seats().swap(MEMBERS[2], MEMBERS[2]).unwrap();
        self.replicas.iter_mut().for_each(|replica| replica.learn_seats(seats));
        self.settle(&[]);
        self.restart(1, disk);
        self.run(&[0, 1, 2]);
    }
}

#[test]
fn entries_that_the_survivor_never_had_are_no_other_history() {
    let mut shard = Shard::pair();
    shard.replicas[1].propose([1][..].into());
    shard.run(&[1]);
    let earlier = shard.disks[1].clone();
    shard.restart(1, StoredShard::default());
    shard.run(&[0, 1]);
    shard.replicas[0].propose([2][..].into());
    shard.run(&[0, 1]);
    let committed = shard.replicas[0].log().last();
    assert_eq!(shard.replicas[0].committed(), committed.index);

    shard.return_to(earlier);
    for replica in &shard.replicas {
        assert_ne!(replica.role(), Role::Recovering, "{:?}", replica.waiting_for());
        assert!(replica.log().holds(committed));
    }
}

/// The winner of the first election is healthy in the second, but was not there when the entry was committed.
#[test]
fn a_pair_that_went_back_has_another_history_however_many_elections_it_took() {
    let mut shard = Shard::pair();
    let copies = shard.disks.clone();
    shard.replicas[1].propose([1][..].into());
    shard.run(&[0, 1]);
    let abandoned = shard.disks[1].clone();
    (0..2).for_each(|at| shard.restart(at, copies[at].clone()));
    shard.can_lead = false;
    shard.run(&[0, 1, 2]);
    assert_eq!(shard.replicas[0].role(), Role::Follower);
    shard.can_lead = true;
    shard.run(&[0, 1]);
    assert_eq!(shard.replicas[0].role(), Role::Leader);

    shard.return_to(abandoned);
    assert_eq!(shard.replicas[1].waiting_for(), (Wait::History, MEMBERS[..2].to_vec()));
}
