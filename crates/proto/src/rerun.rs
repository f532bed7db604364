//! A prototype, chosen by `TIDEGATE_RERUN`: the log carries each turn's input, and followers run it again.
//!
//! It is only good for measuring, and is kind to the idea: followers never save a state or keep what a turn
//! sends, and reports are not run again. A takeover or a snapshot loses state.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    ActorId, ActorType, Address, Blob, Clock, Fast, Input, Instant, Kind, Live, Part, Program, ShardId, Span,
    Turn, job::guarded, spawning::Nursery, stream::MessageId,
};

pub(crate) static ENABLED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("TIDEGATE_RERUN").is_some());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Logged {
    Start,
    Timer {
        kind: Kind,
        payload: Blob,
    },
    Message {
        from: Address,
        kind: Kind,
        payload: Blob,
    },
    /// An earlier entry has the message.
    Accepted(MessageId),
}

#[derive(Clone, Debug)]
pub(crate) struct Pending {
    pub slot: u32,
    pub actor_type: ActorType,
    pub part: Part,
    pub now: Fast,
    pub input: Logged,
}

#[derive(Default)]
pub(crate) struct Actors(FxHashMap<(u32, Part), Box<dyn Live>>);

struct Stopwatch(std::time::Instant);

impl Clock for Stopwatch {
    fn now(&self) -> Instant {
        Instant(self.0.elapsed().as_nanos() as i64)
    }

    fn spend(&self, work: Span) {
        let until = self.now() + work;
        while self.now() < until {}
    }
}

impl Actors {
    pub(crate) fn run(&mut self, shard: ShardId, program: &dyn Program, turns: &mut Vec<Pending>) {
        let clock = Stopwatch(std::time::Instant::now());
        let (mut nursery, mut effects) = (Nursery { next: Default::default(), room: 0 }, Vec::new());
        for Pending { slot, actor_type, part, now, input } in turns.drain(..) {
            let actor = ActorId { shard, slot };
            let load = || program.load(actor, actor_type, part, &[]).expect("a fresh actor");
            let live = self.0.entry((slot, part)).or_insert_with(load);
            let input = match &input {
                Logged::Start => Input::Start,
                Logged::Timer { kind, payload } => Input::Timer { kind: *kind, payload },
                Logged::Message { from, kind, payload } => {
                    Input::Message { from: *from, kind: *kind, payload }
                }
                Logged::Accepted(_) => continue,
            };
            let mut turn = Turn {
                actor,
                now,
                started: clock.now(),
                latch: &[],
                clock: &clock,
                next_ticket: &mut 0,
                nursery: &mut nursery,
                effects: &mut effects,
            };
            let _ = guarded(|| live.run(input, &mut turn));
            effects.clear();
        }
    }
}
