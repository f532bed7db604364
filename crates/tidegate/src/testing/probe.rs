//! Reads an actor's state from inside a turn, so that a test never sees one that was undone.

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tidegate_proto::{
    ActorId, ActorType, HandlerSpec, Input, Kind, Live, Manifest, Part, Program, Span, Turn,
};

use crate::Message;

#[derive(Serialize, Deserialize)]
pub(super) struct Inspect;

impl Message for Inspect {
    const NAME: &str = "tidegate/inspect";
}

#[derive(Default)]
pub(super) struct Saved {
    pub(super) body: Vec<u8>,
    pub(super) latch: Vec<u8>,
}

/// A program in which every actor also takes [`Inspect`].
pub(super) struct Probe {
    program: Arc<dyn Program>,
    seen: Arc<Mutex<Saved>>,
}

impl Probe {
    pub(super) fn new(program: Arc<dyn Program>) -> Self {
        Self { program, seen: Arc::default() }
    }

    /// One for another program, whose findings are taken from here too.
    pub(super) fn beside(&self, program: Arc<dyn Program>) -> Self {
        Self { program, seen: self.seen.clone() }
    }

    pub(super) fn take(&self) -> Saved {
        std::mem::take(&mut self.seen.lock().expect("nothing panics under this lock"))
    }
}

impl Program for Probe {
    fn manifest(&self) -> &Manifest {
        self.program.manifest()
    }

    fn handler(&self, actor_type: ActorType, kind: Kind) -> Option<HandlerSpec> {
        let inspect = HandlerSpec { part: Part::Body, budget: Span::micros(1) };
        (kind == Inspect.kind()).then_some(inspect).or_else(|| self.program.handler(actor_type, kind))
    }

    fn is_answer(&self, payload: &[u8]) -> bool {
        self.program.is_answer(payload)
    }

    fn retentions(&self) -> &[(String, tidegate_proto::Retention)] {
        self.program.retentions()
    }

    fn kind_name(&self, kind: Kind) -> Option<&str> {
        self.program.kind_name(kind)
    }

    fn show(&self, kind: Kind, payload: &[u8]) -> Option<tidegate_proto::inquiry::Shown> {
        self.program.show(kind, payload)
    }

    fn may_spawn(&self, actor_type: ActorType) -> bool {
        self.program.may_spawn(actor_type)
    }

    fn true_kind(&self, kind: Kind, payload: &[u8]) -> Kind {
        self.program.true_kind(kind, payload)
    }

    fn byte_budget(&self, actor_type: ActorType, kind: Kind) -> usize {
        self.program.byte_budget(actor_type, kind)
    }

    fn is_resume_for(&self, resume: (Kind, &[u8]), stop: (Kind, &[u8])) -> bool {
        self.program.is_resume_for(resume, stop)
    }

    fn field(&self, kind: Kind, field: &str, payload: &[u8]) -> Option<String> {
        self.program.field(kind, field, payload)
    }

    fn load(
        &self,
        actor: ActorId,
        actor_type: ActorType,
        part: Part,
        saved: &[u8],
    ) -> Result<Box<dyn Live>, String> {
        Ok(Box::new(Probed {
            live: self.program.load(actor, actor_type, part, saved)?,
            seen: self.seen.clone(),
        }))
    }
}

struct Probed {
    live: Box<dyn Live>,
    seen: Arc<Mutex<Saved>>,
}

impl Live for Probed {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        if !matches!(input, Input::Message { kind, .. } if kind == Inspect.kind()) {
            return self.live.run(input, turn);
        }
        let mut saved = Saved { body: Vec::new(), latch: turn.latch().into() };
        self.live.save(&mut saved.body)?;
        *self.seen.lock().expect("nothing panics under this lock") = saved;
        Ok(())
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        self.live.save(out)
    }

    fn show(&self) -> Result<String, String> {
        self.live.show()
    }
}
