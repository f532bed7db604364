//! An actor type with its handlers, ready to be added to an app.

use std::{any::Any, sync::Arc, time::Duration};

use serde::de::DeserializeOwned;
use tidegate_proto::{ActorId, Kind, Live, Part, Pool, name_hash};

use super::{World, live, state::Shapes};
use crate::{
    Actor, ActorInfo, Context, Directory, Handle, HandleSafety, Handled, HandlerInfo, KindInfo, Message,
    SafetyContext,
};

pub(super) type BodyHandler<A> = fn(&mut A, &[u8], &mut Context<'_, A>) -> Handled;
pub(super) type LatchHandler<A> = fn(&mut <A as Actor>::Latch, &[u8], &mut SafetyContext<'_>) -> Handled;
type FirstState<A> = Box<dyn Fn(Birth<'_>) -> A + Send + Sync>;

/// Who is being made, for [`ActorDef::new`].
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Birth<'a> {
    /// Its address.
    pub id: ActorId,
    /// Such as `crane/7`.
    pub name: &'a str,
    /// The 7 of `crane/7`.
    pub index: u32,
    /// The cluster's names.
    pub directory: &'a Directory,
}

/// An actor type, its first state and the messages that it takes.
#[must_use]
pub struct ActorDef<A: Actor> {
    pub(super) first_state: Option<FirstState<A>>,
    pub(super) spawnable: bool,
    pub(super) body: Shapes<A>,
    pub(super) latch: Shapes<A::Latch>,
    // An actor has few handlers, so a scan beats a hash.
    pub(super) body_handlers: Vec<(Kind, BodyHandler<A>)>,
    pub(super) latch_handlers: Vec<(Kind, LatchHandler<A>)>,
    handlers: Vec<HandlerInfo>,
    kinds: Vec<KindInfo>,
}

impl<A: Actor + Default> Default for ActorDef<A> {
    fn default() -> Self {
        Self::new(|_| A::default())
    }
}

impl<A: Actor> ActorDef<A> {
    /// `first_state` makes an actor that has no saved state yet. It may run more than once.
    pub fn new(first_state: impl Fn(Birth<'_>) -> A + Send + Sync + 'static) -> Self {
        Self { first_state: Some(Box::new(first_state)), spawnable: false, ..Self::spawned() }
    }

    /// A type whose actors all come from [`Context::spawn`], and none from the cluster file.
    pub fn spawned() -> Self {
        Self {
            first_state: None,
            spawnable: true,
            body: Shapes::new(format!("the state of a {}", A::NAME), A::VERSION),
            latch: Shapes::new(format!("the latch of a {}", A::NAME), A::LATCH_VERSION),
            body_handlers: Vec::new(),
            latch_handlers: Vec::new(),
            handlers: Vec::new(),
            kinds: Vec::new(),
        }
    }

    /// Lets [`Context::spawn`] make more of these, beside those in the cluster file.
    pub fn spawnable(self) -> Self {
        Self { spawnable: true, ..self }
    }

    /// Takes `M`, as a message or from a timer.
    pub fn handles<M: Message>(self) -> Self
    where
        A: Handle<M>,
    {
        self.handles_as::<M>(M::NAME, A::BUDGET)
    }

    /// Takes `M` as a safety message. This makes the type's actors equipment.
    pub fn handles_safety<M: Message>(self) -> Self
    where
        A: HandleSafety<M>,
    {
        self.handles_safety_as::<M>(M::NAME, A::BUDGET)
    }

    /// Like [`handles`](Self::handles), with a name and a budget that are known only at run time.
    /// [`Message::kind`] chooses among a type's names.
    pub fn handles_as<M: Message>(mut self, name: &str, budget: Duration) -> Self
    where
        A: Handle<M>,
    {
        self.body_handlers
            .push((Kind(name_hash(name)), |actor, payload, cx| actor.handle(cx.open(payload)?, cx)));
        self.list::<M>(name, budget, A::BYTES, false)
    }

    /// Like [`handles_as`](Self::handles_as), for a safety message.
    pub fn handles_safety_as<M: Message>(mut self, name: &str, budget: Duration) -> Self
    where
        A: HandleSafety<M>,
    {
        let handler: LatchHandler<A> = |latch, payload, cx| A::handle(latch, cx.open(payload)?, cx);
        self.latch_handlers.push((Kind(name_hash(name)), handler));
        self.list::<M>(name, budget, tidegate_proto::BYTE_BUDGET_DEFAULT, true)
    }

    /// Reads state that was saved as an `Old`, under an earlier [`Actor::VERSION`].
    ///
    /// ```
    /// # use {serde::{Deserialize, Serialize}, tidegate::prelude::*};
    /// #[derive(Deserialize)]
    /// struct YardV1 { free: u16 }
    ///
    /// #[derive(Default, Serialize, Deserialize)]
    /// struct Yard { free: u32, reefers: u32 }
    ///
    /// impl Actor for Yard {
    ///     const NAME: &str = "yard";
    ///     const VERSION: u32 = 2;
    ///     type Latch = ();
    /// }
    ///
    /// let yard = ActorDef::default().migrate(1, |old: YardV1| Yard { free: old.free.into(), reefers: 0 });
    /// ```
    pub fn migrate<Old: DeserializeOwned>(
        mut self,
        version: u32,
        migrate: impl Fn(Old) -> A + Send + Sync + 'static,
    ) -> Self {
        self.body.add_migration(version, migrate);
        self
    }

    /// Reads a latch that was saved as an `Old`, under an earlier [`Actor::LATCH_VERSION`].
    pub fn migrate_latch<Old: DeserializeOwned>(
        mut self,
        version: u32,
        migrate: impl Fn(Old) -> A::Latch + Send + Sync + 'static,
    ) -> Self {
        self.latch.add_migration(version, migrate);
        self
    }

    fn list<M: Message>(mut self, name: &str, budget: Duration, bytes: usize, safety: bool) -> Self {
        self.handlers.push(HandlerInfo { kind: name.into(), safety, budget, bytes });
        self.kinds.push(KindInfo::of::<M>(name));
        self
    }

    pub(super) fn pool(&self) -> Pool {
        if self.latch_handlers.is_empty() { Pool::Planning } else { Pool::Equipment }
    }

    pub(crate) fn flaw(&self) -> Option<String> {
        self.body.flaw().or_else(|| self.latch.flaw())
    }

    pub(crate) fn describe(&self) -> (ActorInfo, Vec<KindInfo>) {
        (
            ActorInfo {
                name: A::NAME,
                pool: self.pool(),
                declarable: self.first_state.is_some(),
                spawnable: self.spawnable,
                editions: [self.body.editions(), self.latch.editions()],
                handlers: self.handlers.clone(),
            },
            self.kinds.clone(),
        )
    }
}

/// An [`ActorDef`] of any type.
pub(crate) trait AnyDef: Any + Send + Sync {
    fn load(
        self: Arc<Self>,
        world: Arc<World>,
        id: ActorId,
        part: Part,
        saved: &[u8],
    ) -> Result<Box<dyn Live>, String>;
}

impl<A: Actor> AnyDef for ActorDef<A> {
    fn load(
        self: Arc<Self>,
        world: Arc<World>,
        id: ActorId,
        part: Part,
        saved: &[u8],
    ) -> Result<Box<dyn Live>, String> {
        Ok(match part {
            Part::Body => Box::new(live::Body::load(self, world, id, saved)?),
            Part::Latch => Box::new(live::Latch::load(self, world, saved)?),
        })
    }
}
