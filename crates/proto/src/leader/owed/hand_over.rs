//! How an alarm gets to the shard of its recipient, and word of its failure gets back.
//!
//! # Why it is safe
//!
//! The raiser repeats a hand-over until it hears that one has arrived, so the same raising can arrive many times. Each
//! copy says how often the alarm has been raised since its row was made, and the receiver logs the highest such count
//! with what it takes on. It forgets that only once the raiser has said that the row is gone.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Age, Blob, Kind, LowerTime, Moment, Priority, Reason, ShardId, Span, codec,
    leader::{
        self,
        context::{Context, View},
        rules,
    },
    name_hash,
    rules::Armed,
    state::{Adoption, Alarm, AlarmChange, AlarmSort, Op, Raisings, Via},
    stream::{Message, MessageId, Status},
};

/// An alarm whose payload is the report of another's failure, for the actor that raised that.
const FAILED: Kind = Kind(name_hash("tidegate/alarm-failed"));
const FAILED_WITHIN: Span = Span::millis(100);

/// Follows the alarm in a hand-over. One that an earlier release left in an outbox has none.
#[derive(Serialize, Deserialize)]
struct Dated {
    adoption: Adoption,
    /// Of its first and last raising, when this was sent.
    ages: [Age; 2],
    floor: LowerTime,
}

/// Follows that, except from releases up to 0.5.0: how long ago its first and last raising may have been armed.
type ArmedAgo = [Option<Span>; 2];

#[derive(Debug, Default)]
pub(super) struct HandOvers {
    /// This shard owes no other an alarm whose row was made before then.
    floor: LowerTime,
    /// What other shards last said of theirs.
    floors: FxHashMap<ShardId, LowerTime>,
}

impl HandOvers {
    pub(super) fn payload(&self, view: View, key: u64, alarm: &Alarm, times: u32) -> Blob {
        let origin = view.state.alarm_origin(key);
        let adoption =
            Adoption { from: view.shard, born: origin.born, count: origin.settled + u64::from(times) };
        let ages = [origin.first, origin.last].map(|raised| view.now.since(raised));
        let armed = view.state.added.alarms_armed.get(&key).copied().unwrap_or_default();
        let armed_ago: ArmedAgo = armed.map(|armed| Some(view.now.upper - armed.earliest()?));
        codec::exactly(&(alarm, Dated { adoption, ages, floor: self.floor }, armed_ago))
    }

    /// Takes over what is new in a hand-over. It is never refused for load.
    pub(super) fn take_over(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: &Message,
    ) -> Result<(), Reason> {
        let absence = cx.state().absence(message.target);
        let (alarm, rest) = postcard::take_from_bytes::<Alarm>(&message.payload)
            .ok()
            .filter(|(alarm, _)| rules::own_recipient(cx.view(), alarm) == Some(message.target))
            .ok_or(absence.clone())?;
        let status = Status::Delivered { from: cx.now.upper, until: cx.now.lower };
        let mut ops = vec![Op::Answer { stream: id.stream, count: 1, status }];
        let (mut raisings, mut armed) = (Raisings::once(Moment::default()), [Armed::Unknown; 2]);
        if let Ok((Dated { adoption, ages, floor }, rest)) = postcard::take_from_bytes(rest) {
            self.floors.insert(adoption.from, floor);
            let known = cx.state().added.adoptions.get(&alarm.key()).filter(|it| it.born == adoption.born);
            let times = adoption.count.saturating_sub(known.map_or(0, |known| known.count));
            let [first, last] = ages.map(|age| message.sent.before(age));
            let first = if times == 1 { last } else { first };
            let ago: ArmedAgo = postcard::from_bytes(rest).unwrap_or_default();
            armed = [ago[usize::from(times == 1)], ago[1]]
                .map(|ago| ago.map_or(Armed::Unknown, |ago| Armed::Since(message.sent.upper - ago)));
            raisings = Raisings { first, last, times: times.try_into().unwrap_or(u32::MAX) };
            ops.extend((times > 0).then(|| Op::Alarm(AlarmChange::Adopted(alarm.key(), Some(adoption)))));
        }
        if raisings.times == 0 {
        } else if alarm.kind == FAILED {
            let notice = postcard::from_bytes(&alarm.payload).ok();
            ops.extend(notice.map(|notice| Op::Notify { slot: message.target, notice }));
        } else if !cx.state().actors.contains_key(&message.target) {
            return Err(absence);
        } else {
            leader::stops::adopted_news(cx.view(), &alarm, raisings.last, &mut ops);
            if leader::sets::is_due(cx.view(), &alarm, message) {
                let kind = cx.host.program.true_kind(alarm.kind, &alarm.payload);
                let is_trip = cx.host.rules.trips().is_tripped_by(cx.view().actor(message.target), kind);
                let trip = AlarmChange::Trip(alarm.key(), (id, cx.state().heard_epoch(id)));
                ops.extend(alarm.raise_armed(armed, raisings));
                ops.extend(is_trip.then_some(Op::Alarm(trip)));
            }
        }
        cx.log.append_together(ops, 0);
        cx.log.report(id.stream, id.seq..id.seq + 1, cx.outcome_needed(message.expires()));
        Ok(())
    }

    pub(super) fn sweep(&mut self, cx: &mut Context) {
        let (view, added) = (cx.view(), &cx.state().added);
        let leaving = added.alarms.iter().filter(|(_, owed)| is_handed_over(view, &owed.alarm));
        self.floor = leaving.map(|(&key, _)| view.state.alarm_origin(key).born).fold(cx.now.lower, Ord::min);
        let is_over = |it: &Adoption| self.floors.get(&it.from).is_some_and(|&floor| it.born < floor);
        let over = added.adoptions.iter().filter(|(_, it)| is_over(it)).map(|(&key, _)| key);
        for key in over.take(super::FORGOTTEN_MAX).collect::<Vec<_>>() {
            cx.log.record(Op::Alarm(AlarmChange::Adopted(key, None)));
        }
    }
}

fn is_handed_over(view: View, alarm: &Alarm) -> bool {
    matches!(alarm.to, Address::Actor(to) if to.shard != view.shard)
}

/// The change that tells the actor in whose name an alarm was raised, in whichever shard, that it has failed.
pub(super) fn tell_raiser(view: View, alarm: &Alarm, status: Status) -> Op {
    let notice = alarm.notice(status);
    let Some(slot) = rules::own_recipient(view, alarm).filter(|_| alarm.from.shard != view.shard) else {
        return Op::Notify { slot: alarm.from.slot, notice };
    };
    let back = Alarm {
        from: view.actor(slot),
        to: Address::Actor(alarm.from),
        via: Via::NoSet,
        kind: FAILED,
        payload: codec::exactly(&notice),
        priority: Priority::Control,
        deadline: FAILED_WITHIN,
        sort: AlarmSort::Rule,
    };
    back.raise(Raisings::once(view.now))
}
