//! The two parts of a running actor, as the protocol sees them.

use std::{
    any::{Any, TypeId},
    sync::Arc,
};

use rustc_hash::FxHashMap;
use tidegate_proto::{self as proto, ActorId, ActorType, Input, JOINED, Kind, Live, SetId};

use super::{AnyDef, context::UNANSWERED, disposal::Kept, state::Shapes};
use crate::{
    Actor, ActorDef, Birth, Context, Directory, Handled, QuestionId, SafetyContext, Set, Turn,
    directory::{index_in, type_of},
    payload,
};

/// What all of a program's actors share.
pub(crate) struct World {
    pub(crate) directory: Arc<Directory>,
    pub(crate) resources: Vec<Arc<dyn Any + Send + Sync>>,
    pub(crate) defs: FxHashMap<ActorType, Arc<dyn AnyDef>>,
    /// The kinds under which each type of message is registered.
    pub(crate) names: FxHashMap<TypeId, Vec<Kind>>,
}

impl World {
    pub(super) fn kinds_of<M: 'static>(&self) -> &[Kind] {
        self.names.get(&TypeId::of::<M>()).map_or(&[], Vec::as_slice)
    }

    pub(super) fn def<A: Actor>(&self) -> Option<&ActorDef<A>> {
        (&**self.defs.get(&type_of::<A>())? as &dyn Any).downcast_ref()
    }
}

pub(super) struct Body<A: Actor> {
    def: Arc<ActorDef<A>>,
    world: Arc<World>,
    state: Kept<A>,
    /// Saved before the state, at a fixed width so that the state's bytes do not shift.
    questions_asked: u32,
}

impl<A: Actor> Body<A> {
    pub(super) fn load(
        def: Arc<ActorDef<A>>,
        world: Arc<World>,
        id: ActorId,
        saved: &[u8],
    ) -> Result<Self, String> {
        let (questions_asked, state) = if saved.is_empty() {
            let directory = &*world.directory;
            let name = &directory.spec(id).ok_or("the cluster file has no such actor")?.name;
            let first_state = def.first_state.as_ref().ok_or("this type of actor can only be spawned")?;
            (0, first_state(Birth { id, name, index: index_in(name), directory }))
        } else {
            split_body(&def.body, saved)?
        };
        Ok(Self { def, world, state: Kept::new(state), questions_asked })
    }
}

impl<A: Actor> Live for Body<A> {
    fn run(&mut self, input: Input<'_>, turn: &mut proto::Turn<'_>) -> Result<(), String> {
        let Self { def, world, state, questions_asked } = self;
        let state = &mut **state;
        let mut cx = Context::new(Turn::new(turn, world, &input), &def.latch, questions_asked);
        let handled = match input {
            Input::Start => state.start(&mut cx),
            Input::Restored => state.restored(&mut cx),
            Input::Report(report) => state.outcome(report.clone().into(), &mut cx),
            Input::Timer { kind: UNANSWERED, payload } => {
                state.unanswered(QuestionId(u32::from_le_bytes(payload::read_whole(payload)?)), &mut cx)
            }
            Input::Timer { kind: JOINED, payload } => {
                state.joined(Set(SetId(u32::from_le_bytes(payload::read_whole(payload)?))), &mut cx)
            }
            Input::Message { kind, payload, .. } | Input::Timer { kind, payload, .. } => {
                handler::<A, _>(&def.body_handlers, kind)?(state, payload, &mut cx)
            }
        };
        cx.forget_answered_question();
        conclude(handled, &mut cx)
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        self.save_after(&[], out)
    }

    fn save_after(&self, saved: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        save_body(&self.def.body, self.questions_asked, &self.state, saved, out)
    }

    fn show(&self) -> Result<String, String> {
        show(&*self.state)
    }
}

pub(super) struct Latch<A: Actor> {
    def: Arc<ActorDef<A>>,
    world: Arc<World>,
    state: Kept<A::Latch>,
}

impl<A: Actor> Latch<A> {
    pub(super) fn load(def: Arc<ActorDef<A>>, world: Arc<World>, saved: &[u8]) -> Result<Self, String> {
        Ok(Self { state: Kept::new(read_latch::<A>(&def.latch, saved)?), def, world })
    }
}

impl<A: Actor> Live for Latch<A> {
    fn run(&mut self, input: Input<'_>, turn: &mut proto::Turn<'_>) -> Result<(), String> {
        let (Input::Message { kind, payload, .. } | Input::Timer { kind, payload }) = input else {
            return Err("a latch takes only messages and timers".into());
        };
        let mut cx = SafetyContext::new(Turn::new(turn, &self.world, &input));
        let handled = handler::<A, _>(&self.def.latch_handlers, kind)?(&mut self.state, payload, &mut cx);
        conclude(handled, &mut cx)
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        self.save_after(&[], out)
    }

    fn save_after(&self, saved: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        self.def.latch.save(&self.state, saved, out)
    }

    fn show(&self) -> Result<String, String> {
        show(&*self.state)
    }
}

/// What JSON cannot hold, or would turn into `null`, is given as a string in Rusty Object Notation.
fn show(state: &impl serde::Serialize) -> Result<String, String> {
    crate::shape::to_json(state)
        .or_else(|_| crate::shape::to_json(&ron::to_string(state).map_err(|why| why.to_string())?))
}

pub(super) fn save_body<A: Actor>(
    shapes: &Shapes<A>,
    questions_asked: u32,
    state: &A,
    readable: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), String> {
    out.extend(questions_asked.to_le_bytes());
    shapes.save(state, readable, out)
}

fn split_body<A: Actor>(shapes: &Shapes<A>, saved: &[u8]) -> Result<(u32, A), String> {
    let (asked, state) = saved.split_first_chunk().ok_or("the saved state is cut short")?;
    Ok((u32::from_le_bytes(*asked), shapes.load(state)?))
}

/// The version and the fingerprint that a saved part begins with.
pub(crate) fn mark_of(part: proto::Part, saved: &[u8]) -> Option<(u32, u32)> {
    let state = if part == proto::Part::Body { saved.get(size_of::<u32>()..)? } else { saved };
    let ((version, mark), _) = postcard::take_from_bytes(state).ok()?;
    Some((version, u32::from_le_bytes(mark)))
}

/// Reads a body that this very program saved.
pub(crate) fn read_body<A: Actor>(saved: &[u8]) -> Result<A, String> {
    Ok(split_body(&Shapes::new(A::NAME.into(), A::VERSION), saved)?.1)
}

/// Likewise a latch.
pub(crate) fn read_current_latch<A: Actor>(saved: &[u8]) -> Result<A::Latch, String> {
    read_latch::<A>(&Shapes::new(A::NAME.into(), A::LATCH_VERSION), saved)
}

pub(super) fn read_latch<A: Actor>(shapes: &Shapes<A::Latch>, saved: &[u8]) -> Result<A::Latch, String> {
    if saved.is_empty() { Ok(A::Latch::default()) } else { shapes.load(saved) }
}

fn handler<A: Actor, H: Copy>(handlers: &[(Kind, H)], kind: Kind) -> Result<H, String> {
    let found = handlers.iter().find(|(handled, _)| *handled == kind);
    found.map(|&(_, handler)| handler).ok_or_else(|| {
        format!("a {} has no handler for this kind; register one with `ActorDef::handles`", A::NAME)
    })
}

fn conclude(handled: Handled, turn: &mut Turn<'_>) -> Result<(), String> {
    handled.and_then(|()| turn.failed_send()).map_err(|failure| failure.0)
}
