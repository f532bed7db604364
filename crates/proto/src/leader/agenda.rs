//! Everything that waits for a turn, by deadline and by channel.
//!
//! Waking an item is always harmless, since whether it may run is decided when it is taken.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, hash_map::Entry},
    sync::Arc,
};

use rustc_hash::FxHashMap;

use super::{
    booking::Rigidity,
    demand::Demand,
    lines::{Awaited, Lines},
    rigid::Rigid,
};
use crate::{
    Address, Instant, Moment, Part, Reason, Span, UpperTime,
    net::Step,
    rules::Footprint,
    state::shrink,
    stream::{Inbound, Message, MessageId, Party, Room, Share},
};

/// Messages are numbered by arrival; the leader numbers other work from here.
const INTERNAL: u64 = 1 << 63;
const DEADLINES_SLICE: usize = 1024;

#[derive(Clone, Debug)]
pub(super) enum Work {
    Message {
        id: MessageId,
        inbound: Arc<Inbound>,
    },
    /// It has a message only if rules or a deadline can hold it.
    Timer {
        key: u64,
        carried: Option<Arc<Carried>>,
    },
    Alarm {
        key: u64,
        carried: Arc<Carried>,
    },
    /// `logged` is when it reached the mailbox, or this leader. One that has failed lets the others pass.
    PendingReport {
        seq: u64,
        logged: UpperTime,
        is_queued: bool,
    },
    Start,
}

/// What a timer or an alarm brings, as rules see it.
#[derive(Debug)]
pub(super) struct Carried {
    pub from: Address,
    pub message: Message,
    /// When it is missed if a rule holds it, and if it only waits for a keeper's answer.
    pub gives_up: [UpperTime; 2],
}

impl Work {
    pub(super) fn carried(&self) -> Option<&Carried> {
        match self {
            Self::Timer { carried, .. } => carried.as_deref(),
            Self::Alarm { carried, .. } => Some(carried),
            Self::Message { .. } | Self::PendingReport { .. } | Self::Start => None,
        }
    }

    /// The message that rules see, however it has come, and its sender.
    pub(super) fn seen(&self) -> Option<(Address, &Message)> {
        match self {
            Self::Message { id, inbound } => {
                Some((id.stream.party.address(inbound.message.sender), &inbound.message))
            }
            _ => self.carried().map(|carried| (carried.from, &carried.message)),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Ready,
    Blocked,
    Running,
    Provisional,
}

/// Items of one queue run in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Queue {
    Channel { party: Party, sender: u32, slot: u32, part: Part },
    PendingReports { slot: u32 },
}

#[derive(Debug)]
pub(super) struct Item {
    pub slot: u32,
    pub part: Part,
    pub work: Work,
    pub cost: Span,
    /// Its own deadline, or an earlier one lent by a successor.
    pub due: UpperTime,
    pub stage: Stage,
    pub previous: Option<u64>,
    pub next: Option<u64>,
    /// The rule that last held it back.
    pub held_by: Option<Box<Reason>>,
    /// For a message that rules watch, once it has been up for a turn.
    pub footprint: Option<Box<Footprint>>,
    /// When its turn started and ended, once that is being logged.
    pub ran: Option<(Moment, Moment)>,
    /// What rules remember of that turn is being logged with it.
    pub remembered: bool,
    /// For a report, how long a group has kept its actor from taking it.
    pub held: Span,
    /// The rule that held its sender's last message until that expired.
    pub held_behind: Option<Box<Reason>>,
    /// What [`Room::take`] said.
    charged: bool,
    /// Where its cost is booked.
    bucket: Option<UpperTime>,
    /// Where it stands among the rigid bookings, if it is one.
    pub rigidity: Option<Box<Rigidity>>,
    /// The line that let it go, and lets the next go once it is looked at.
    line: Option<Awaited>,
}

impl Item {
    pub(super) fn new(slot: u32, part: Part, work: Work, cost: Span, due: UpperTime) -> Self {
        let (previous, next, held_by, footprint, ran, remembered, held, bucket) = Default::default();
        Self {
            slot,
            part,
            work,
            cost,
            due,
            stage: Stage::Blocked,
            previous,
            next,
            held_by,
            footprint,
            ran,
            remembered,
            held,
            bucket,
            held_behind: None,
            charged: false,
            rigidity: None,
            line: None,
        }
    }

    pub(super) fn message(&self) -> Option<(MessageId, &Arc<Inbound>)> {
        if let Work::Message { id, inbound } = &self.work { Some((*id, inbound)) } else { None }
    }

    /// What the runtime owes is never refused, so its load refuses new messages instead. But not a stop.
    fn is_booked(&self) -> bool {
        self.part == Part::Body || self.message().is_some()
    }

    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Ready | Stage::Blocked)
    }

    /// Its place among the promises, if it is an ordinary message that was accepted.
    fn promise(&self, number: u64) -> Option<(u32, UpperTime, u64)> {
        let (_, inbound) = self.message().filter(|(_, it)| self.part == Part::Body && !it.waitlisted)?;
        Some((self.slot, inbound.message.expires(), number))
    }

    pub(super) fn queue(&self) -> Option<Queue> {
        let Self { slot, part, .. } = *self;
        match &self.work {
            Work::Message { id, inbound } => {
                Some(Queue::Channel { party: id.stream.party, sender: inbound.message.sender, slot, part })
            }
            Work::PendingReport { is_queued, .. } => is_queued.then_some(Queue::PendingReports { slot }),
            Work::Timer { .. } | Work::Alarm { .. } | Work::Start => None,
        }
    }
}

/// One actor's ordinary turns.
#[derive(Debug, Default)]
pub(super) struct OwnPlan {
    pub demand: Demand,
    pub rigid: Rigid,
}

/// A queue's first and last items.
#[derive(Debug)]
struct Ends {
    first: u64,
    last: u64,
    length: usize,
}

#[derive(Debug, Default)]
pub(super) struct Agenda {
    /// Boxed, so that the table stays in the cache and grows without a stall.
    items: FxHashMap<u64, Box<Item>>,
    tails: FxHashMap<Queue, Ends>,
    /// By [`Part`]. An entry is stale unless its item is ready and due then.
    ready: [BinaryHeap<Reverse<(UpperTime, u64)>>; 2],
    /// Alarms that can wait for a tick, and those that cannot.
    alarms: [BinaryHeap<Reverse<(Instant, u64)>>; 2],
    /// Most messages are gone by the next tick, so only then do their deadlines become alarms.
    expiries: Vec<(Instant, u64)>,
    /// Those alarms. Most ring for a message that has gone, and a burst's all ring at once, so they are kept
    /// apart and rung in slices.
    deadlines: BinaryHeap<Reverse<(Instant, u64)>>,
    /// The last tick, and how many more of its deadlines this step may look at.
    ticked_at: Instant,
    deadlines_left: usize,
    lines: Lines,
    /// Accepted messages by actor and deadline. Only groups need it, so a shard without any does not pay for it.
    promises: Option<BTreeSet<(u32, UpperTime, u64)>>,
    pub demand: [Demand; 2],
    /// With several workers, one actor can fill before the shard does, since its turns run one at a time.
    by_actor: Option<FxHashMap<u32, OwnPlan>>,
    pub rigid: Rigid,
    internal: u64,
    pub messages: u64,
    pub safety_messages: u64,
    pub room: Room,
}

impl Agenda {
    pub(super) fn get(&self, number: u64) -> Option<&Item> {
        self.items.get(&number).map(Box::as_ref)
    }

    pub(super) fn get_mut(&mut self, number: u64) -> Option<&mut Item> {
        self.items.get_mut(&number).map(Box::as_mut)
    }

    /// The items of some actors, oldest first.
    pub(super) fn of_actors(&self, wanted: impl Fn(u32) -> bool) -> Vec<u64> {
        let mut found: Vec<_> =
            self.items.iter().filter(|(_, item)| wanted(item.slot)).map(|(&number, _)| number).collect();
        found.sort_unstable();
        found
    }

    pub(super) fn index_promises(&mut self) {
        let all = || self.items.iter().filter_map(|(&number, item)| item.promise(number)).collect();
        self.promises.get_or_insert_with(all);
    }

    pub(super) fn drop_index(&mut self) {
        self.promises = None;
    }

    /// An actor's accepted messages with their own deadlines, the earliest first. They must have been indexed.
    pub(super) fn promised(&self, slot: u32) -> impl Iterator<Item = (u64, &Item, UpperTime)> {
        let of_actor = (slot, UpperTime::LONG_AGO, 0)..=(slot, UpperTime::NEVER, u64::MAX);
        let promises = self.promises.iter().flat_map(move |promises| promises.range(of_actor.clone()));
        promises.filter_map(|&(_, expires, number)| Some((number, self.get(number)?, expires)))
    }

    /// A waiting message has new terms.
    pub(super) fn amend(&mut self, number: u64, work: Work) {
        let Some(item) = self.items.get_mut(&number) else { return };
        let before = item.promise(number);
        item.work = work;
        if let (Some(promises), Some(before)) = (&mut self.promises, before) {
            promises.remove(&before);
            promises.extend(item.promise(number));
        }
    }

    /// Call it before anything is inserted.
    pub(super) fn book_by_actor(&mut self) {
        self.by_actor.get_or_insert_default();
    }

    /// If turns are booked by actor.
    #[inline]
    pub(super) fn plan_of(&self, slot: u32) -> Option<&OwnPlan> {
        static NONE: OwnPlan = OwnPlan { demand: Demand::NONE, rigid: Rigid::NONE };
        Some(self.by_actor.as_ref()?.get(&slot).unwrap_or(&NONE))
    }

    pub(super) fn internal_number(&mut self) -> u64 {
        self.internal += 1;
        INTERNAL + self.internal
    }

    pub(super) fn length(&self, queue: Queue) -> usize {
        self.tails.get(&queue).map_or(0, |ends| ends.length)
    }

    pub(super) fn first_of(&self, queue: Queue) -> Option<&Item> {
        self.get(self.tails.get(&queue)?.first)
    }

    /// A queue's items, the latest first.
    pub(super) fn backwards(&self, queue: Queue) -> impl Iterator<Item = (u64, &Item)> {
        let at = |number: Option<u64>| number.and_then(|number| Some((number, self.get(number)?)));
        std::iter::successors(at(self.tails.get(&queue).map(|ends| ends.last)), move |(_, item)| {
            at(item.previous)
        })
    }

    /// Adds an item at the end of its queue. With `ready`, it is woken unless it has to wait there.
    #[inline]
    pub(super) fn insert(&mut self, now: UpperTime, number: u64, item: Item, ready: bool) {
        let mut item = Box::new(item);
        item.previous = item.queue().and_then(|queue| {
            let ends = self.tails.entry(queue).or_insert(Ends { first: number, last: number, length: 0 });
            ends.length += 1;
            Some(std::mem::replace(&mut ends.last, number)).filter(|_| ends.length > 1)
        });
        if let Some(previous) = item.previous.and_then(|previous| self.items.get_mut(&previous)) {
            previous.next = Some(number);
        }
        if let Some((id, inbound)) = item.message() {
            self.messages += 1;
            self.safety_messages += u64::from(item.part == Part::Latch);
            item.charged =
                self.room.take(Share::received(id.stream.party, inbound.priority, &inbound.message));
        }
        if item.is_booked() {
            book(&mut self.demand, &mut self.by_actor, &mut self.rigid, number, &mut item, Some(now));
        }
        if let Some(promises) = &mut self.promises {
            promises.extend(item.promise(number));
        }
        if ready && item.previous.is_none() {
            item.stage = Stage::Ready;
            self.ready[item.part as usize].push(Reverse((item.due, number)));
        }
        let (previous, due) = (item.previous, item.due);
        self.items.insert(number, item);
        self.lend(now, previous, due);
    }

    /// Makes an item, and those before it, due no later than this.
    pub(super) fn lend(&mut self, now: UpperTime, mut from: Option<u64>, due: UpperTime) {
        while let Some(number) = from {
            let Some(item) = self.items.get_mut(&number).filter(|item| item.due > due) else { return };
            let booked = item.bucket.map(|_| now);
            book(&mut self.demand, &mut self.by_actor, &mut self.rigid, number, item, None);
            item.due = due;
            book(&mut self.demand, &mut self.by_actor, &mut self.rigid, number, item, booked);
            if item.stage == Stage::Blocked && (item.rigidity.is_some() || !self.lines.is_empty()) {
                // Its release may need a more exact alarm, or it may be far back in a line.
                item.stage = Stage::Ready;
            }
            if item.stage == Stage::Ready {
                self.ready[item.part as usize].push(Reverse((due, number)));
            }
            from = item.previous;
        }
    }

    pub(super) fn remove(&mut self, number: u64) -> Option<Box<Item>> {
        let mut item = self.items.remove(&number)?;
        book(&mut self.demand, &mut self.by_actor, &mut self.rigid, number, &mut item, None);
        if item.rigidity.is_some() {
            self.open_line(Awaited::Rigid);
        }
        if let Some(promises) = &mut self.promises
            && let Some(promise) = item.promise(number)
        {
            promises.remove(&promise);
        }
        if let Some((id, inbound)) = item.message() {
            self.messages -= 1;
            self.safety_messages -= u64::from(item.part == Part::Latch);
            self.room.give_back(
                Share::received(id.stream.party, inbound.priority, &inbound.message),
                item.charged,
            );
        }
        if let Some(previous) = item.previous.and_then(|previous| self.items.get_mut(&previous)) {
            previous.next = item.next;
        }
        if let Some(line) = item.line {
            self.advance_line(line);
        }
        if let Some(next) = item.next {
            self.items.get_mut(&next).into_iter().for_each(|next| next.previous = item.previous);
            self.wake(next);
        }
        if let Some(Entry::Occupied(mut tail)) = item.queue().map(|queue| self.tails.entry(queue)) {
            tail.get_mut().length -= 1;
            match (item.previous, item.next) {
                (None, None) => _ = tail.remove(),
                (None, Some(next)) => tail.get_mut().first = next,
                (Some(previous), None) => tail.get_mut().last = previous,
                (Some(_), Some(_)) => {}
            }
        }
        Some(item)
    }

    pub(super) fn wake(&mut self, number: u64) {
        if let Some(item) = self.items.get_mut(&number).filter(|item| item.stage == Stage::Blocked) {
            item.stage = Stage::Ready;
            self.ready[item.part as usize].push(Reverse((item.due, number)));
        }
    }

    /// For an item that was just taken.
    pub(super) fn wait_in_line(&mut self, awaited: Awaited, number: u64) {
        if let Some(item) = self.items.get(&number) {
            self.lines.join(awaited, item.due, number);
        }
    }

    /// True if anything waited.
    pub(super) fn open_line(&mut self, awaited: Awaited) -> bool {
        let opened = self.lines.open(awaited);
        if opened {
            self.advance_line(awaited);
        }
        opened
    }

    fn advance_line(&mut self, awaited: Awaited) {
        while let Some(number) = self.lines.next(awaited) {
            if let Some(item) = self.items.get_mut(&number).filter(|item| item.stage == Stage::Blocked) {
                item.line = Some(awaited);
                return self.wake(number);
            }
        }
    }

    pub(super) fn tidy_lines(&mut self) {
        self.lines.retain(|number| self.items.contains_key(&number));
        shrink(&mut self.items);
        shrink(&mut self.tails);
        if let Some(by_actor) = &mut self.by_actor {
            by_actor.retain(|_, own| own.demand.total() > Span::ZERO);
            shrink(by_actor);
        }
    }

    /// About how many items could start.
    pub(super) fn ready(&self, part: Part) -> usize {
        self.ready[part as usize].len()
    }

    /// This many of those, and mostly urgent ones.
    pub(super) fn upcoming(&self, part: Part, count: usize) -> impl Iterator<Item = &Item> {
        self.ready[part as usize].iter().take(count).filter_map(|ready| self.get(ready.0.1))
    }

    /// When the most urgent ready item may be due.
    pub(super) fn first_due(&self, part: Part) -> Option<UpperTime> {
        self.ready[part as usize].peek().map(|first| first.0.0)
    }

    /// The item that [`take`](Self::take) would give.
    pub(super) fn first(&mut self, part: Part) -> Option<&Item> {
        let ready = &mut self.ready[part as usize];
        loop {
            let &Reverse((due, number)) = ready.peek()?;
            match self.items.get(&number).filter(|item| item.stage == Stage::Ready && item.due == due) {
                Some(item) => return Some(item),
                None => _ = ready.pop(),
            }
        }
    }

    /// Takes the most urgent ready item, which is blocked until it is started or woken again.
    pub(super) fn take(&mut self, part: Part) -> Option<u64> {
        while let Some(Reverse((due, number))) = self.ready[part as usize].pop() {
            if let Some(item) =
                self.items.get_mut(&number).filter(|item| item.stage == Stage::Ready && item.due == due)
            {
                let Some(line) = item.line.take() else {
                    item.stage = Stage::Blocked;
                    return Some(number);
                };
                // It may stand in the line twice, and must not be let go again.
                self.advance_line(line);
                self.items.get_mut(&number)?.stage = Stage::Blocked;
                return Some(number);
            }
        }
        None
    }

    /// Its successor may join it in the same batch.
    pub(super) fn start(&mut self, number: u64, stage: Stage) {
        let Some(item) = self.items.get_mut(&number) else { return };
        item.stage = stage;
        book(&mut self.demand, &mut self.by_actor, &mut self.rigid, number, item, None);
        if let Some(next) = item.next {
            self.wake(next);
        }
    }

    /// Its turn did not count, and may be tried again.
    pub(super) fn put_back(&mut self, now: UpperTime, number: u64) {
        let Some(item) = self.items.get_mut(&number).filter(|item| !item.is_waiting()) else { return };
        (item.stage, item.ran) = (Stage::Blocked, None);
        if item.is_booked() {
            book(&mut self.demand, &mut self.by_actor, &mut self.rigid, number, item, Some(now));
        }
        self.wake(number);
    }

    /// Likewise, but it stays blocked until then.
    pub(super) fn put_off(&mut self, now: UpperTime, number: u64, until: Instant) {
        self.put_back(now, number);
        if let Some(item) = self.items.get_mut(&number).filter(|item| item.is_waiting()) {
            item.stage = Stage::Blocked;
            self.set_alarm(number, until, true);
        }
    }

    pub(super) fn set_alarm(&mut self, number: u64, at: Instant, exact: bool) {
        let alarms = &mut self.alarms[usize::from(exact)];
        if alarms.len() > 4 * self.items.len() + 512 {
            let mut live: Vec<_> =
                alarms.drain().filter(|alarm| self.items.contains_key(&alarm.0.1)).collect();
            live.sort_unstable();
            live.dedup();
            *alarms = live.into();
        }
        alarms.push(Reverse((at, number)));
    }

    /// Sets the alarm for the deadline of the message that was just inserted.
    pub(super) fn set_expiry(&mut self, number: u64, at: Instant) {
        if self.messages == 1 {
            self.expiries.clear();
        }
        self.expiries.push((at, number));
    }

    /// Call it once in each step, before polling.
    pub(super) fn wind_alarms(&mut self, step: Step) {
        self.deadlines_left = DEADLINES_SLICE;
        if !step.on_tick {
            return;
        }
        self.ticked_at = step.now;
        if self.messages == 0 {
            self.deadlines.clear();
        } else if self.deadlines.len() > 8 * self.items.len() + 4096 {
            self.deadlines.retain(|alarm| self.items.contains_key(&alarm.0.1));
        }
        let waiting = self.expiries.drain(..).filter(|(_, number)| self.items.contains_key(number));
        self.deadlines.extend(waiting.map(Reverse));
    }

    fn has_deadline_due(&self) -> bool {
        self.deadlines.peek().is_some_and(|alarm| alarm.0.0 <= self.ticked_at)
    }

    /// An item whose alarm has rung, and whether that was an exact one.
    pub(super) fn poll_alarm(&mut self, step: Step) -> Option<(u64, bool)> {
        if self.deadlines_left > 0 && self.has_deadline_due() {
            self.deadlines_left -= 1;
            return self.deadlines.pop().map(|alarm| (alarm.0.1, false));
        }
        let exact = [true, false].into_iter().find(|&exact| {
            (exact || step.on_tick)
                && self.alarms[usize::from(exact)].peek().is_some_and(|alarm| alarm.0.0 <= step.now)
        })?;
        self.alarms[usize::from(exact)].pop().map(|alarm| (alarm.0.1, exact))
    }

    pub(super) fn next_alarm(&self) -> Instant {
        if self.has_deadline_due() {
            return Instant::LONG_AGO;
        }
        self.alarms[1].peek().map_or(Instant::NEVER, |alarm| alarm.0.0)
    }
}

/// Books an item's cost at its deadline as seen from `now`, or nowhere.
#[inline(always)]
fn book(
    demand: &mut [Demand; 2],
    by_actor: &mut Option<FxHashMap<u32, OwnPlan>>,
    rigid: &mut Rigid,
    number: u64,
    item: &mut Item,
    now: Option<UpperTime>,
) {
    let before = std::mem::replace(&mut item.bucket, now.map(|now| Demand::bucket(now, item.due)));
    rebook(&mut demand[item.part as usize], item, before);
    if item.rigidity.is_some() || by_actor.is_some() {
        book_apart(by_actor, rigid, number, item, before);
    }
}

#[inline(always)]
fn rebook(demand: &mut Demand, item: &Item, before: Option<UpperTime>) {
    if let Some(bucket) = before {
        demand.add(bucket, Span::ZERO - item.cost);
    }
    if let Some(bucket) = item.bucket {
        demand.add(bucket, item.cost);
    }
}

/// Among the rigid bookings, and in its actor's own plan.
#[inline(never)]
fn book_apart(
    by_actor: &mut Option<FxHashMap<u32, OwnPlan>>,
    rigid: &mut Rigid,
    number: u64,
    item: &Item,
    before: Option<UpperTime>,
) {
    let replan = |rigid: &mut Rigid, is_shared: bool| {
        let Some(rigidity) = &item.rigidity else { return };
        let (key, workers) = ((item.due, number), if is_shared { rigidity.workers } else { 1 });
        if before.is_some() {
            rigid.remove(key);
        }
        if item.bucket.is_some() {
            rigid.insert(key, rigidity.stretch(item.due, item.cost, workers));
        }
    };
    replan(rigid, true);
    if let Some(by_actor) = by_actor.as_mut().filter(|_| item.part == Part::Body) {
        let own = by_actor.entry(item.slot).or_default();
        rebook(&mut own.demand, item, before);
        replan(&mut own.rigid, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_lets_all_its_items_go_by_deadline_even_if_one_stands_in_it_twice() {
        let (mut agenda, awaited) = (Agenda::default(), Awaited::Actor(0));
        for number in [3, 1, 2] {
            let item = Item::new(0, Part::Body, Work::Start, Span::ZERO, UpperTime(number as i64));
            agenda.insert(UpperTime(0), number, item, false);
            agenda.wait_in_line(awaited, number);
        }
        agenda.wait_in_line(awaited, 1);
        assert_eq!(agenda.take(Part::Body), None);
        assert!(agenda.open_line(awaited));
        let start = || agenda.take(Part::Body).inspect(|&number| agenda.start(number, Stage::Running));
        assert_eq!(std::iter::from_fn(start).collect::<Vec<_>>(), [1, 2, 3]);
    }
}
