//! Two groups from two clients, which want the same two actors. A third shard decides both.

use tidegate_proto::{
    Address, ClientId, LowerTime, Moment, Priority, ShardId, Span, Term, Ticket, UpperTime,
    groups::{GroupId, GroupMembership, Joiner, Layer},
};

use super::Group;

pub(super) const GROUPS: usize = 2;
pub(super) const MEMBERS: usize = 5;
pub(super) const SHARDS: usize = 3;
const COORDINATOR: ShardId = ShardId(2);
/// All were sent at time zero.
pub(super) const DEADLINE: Span = Span::millis(70);
pub(super) const RELEASE: Span = Span::millis(1);

/// A wide group's member on shard 1 votes for so many more.
pub(super) const EXTRAS: u16 = 14;

pub(super) struct Role {
    pub group: usize,
    pub shard: usize,
    pub actor: u32,
}

/// Each group's members are in order.
pub(super) const CAST: [Role; MEMBERS] = [
    Role { group: 0, shard: 0, actor: 0 },
    Role { group: 0, shard: 1, actor: 1 },
    Role { group: 0, shard: 0, actor: 2 },
    Role { group: 1, shard: 1, actor: 1 },
    Role { group: 1, shard: 0, actor: 0 },
];

pub(super) fn group_id(group: usize) -> GroupId {
    let from = Address::Client { client: ClientId(group as u64), sender: 0 };
    GroupId { ticket: Ticket(group as u64), from, term: Term(0) }
}

impl Group {
    pub(super) fn members(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        let Self { rival, third, .. } = *self;
        (0..MEMBERS).filter(move |&member| if CAST[member].group == 1 { rival } else { member < 2 || third })
    }

    pub(super) fn members_of(&self, group: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        self.members().filter(move |&member| CAST[member].group == group)
    }

    pub(super) fn is_wide(&self, member: usize) -> bool {
        CAST[member].group < self.wide.into()
    }

    /// The other group's member for this one's actor, if that group is wide.
    pub(super) fn beneath(&self, member: usize) -> Option<usize> {
        self.members().find(|&it| it != member && self.is_wide(it) && CAST[it].actor == CAST[member].actor)
    }

    fn is_ordered(&self, member: usize) -> bool {
        self.ordered && !self.is_wide(member)
    }

    /// The member that must follow this one.
    pub(super) fn next(&self, member: usize) -> Option<usize> {
        self.members_of(CAST[member].group).find(|&other| self.is_ordered(member) && other > member)
    }

    /// Only the first group is held, so that the other may be ready before it and booked after it.
    pub(super) fn release(&self, member: usize) -> Span {
        if self.held && CAST[member].group == 0 { RELEASE } else { Span::ZERO }
    }

    pub(super) fn joiner(&self, member: usize, number: u64, is_inherited: bool) -> Joiner {
        let (Role { group, actor, .. }, all) = (&CAST[member], self.members_of(CAST[member].group));
        let membership = GroupMembership {
            ticket: Ticket(*group as u64),
            coordinator: COORDINATOR,
            index: all.clone().filter(|&other| other < member).count() as u16,
            size: all.count() as u16 + if self.is_wide(member) { EXTRAS } else { 0 },
            ordered: self.is_ordered(member),
            next: self.next(member).map(|next| ShardId(CAST[next].shard as u32)),
            deadline: DEADLINE,
            formed: None,
        };
        Joiner {
            group: group_id(*group),
            membership,
            number,
            actor: *actor,
            sender: group_id(*group).from,
            priority: Priority::Control,
            cost: Span::micros(10),
            layer: match self.is_wide(member) {
                true if self.heavy && member == 1 => Layer::Both,
                true => Layer::Lower,
                false => Layer::Upper,
            },
            sent: Moment::default(),
            opens: LowerTime(0) + self.release(member),
            expires: UpperTime(0) + DEADLINE,
            is_promised: false,
            is_inherited,
            is_stop: false,
        }
    }
}
