//! Actors: state, and plain handlers for the messages that they take.

mod context;
mod definition;
mod disposal;
mod live;
mod membership;
mod publishing;
mod spawning;
mod state;
mod time;

use std::{fmt, time::Duration};

pub use context::{Context, SafetyContext, Timer, Turn};
pub(crate) use definition::AnyDef;
pub use definition::{ActorDef, Birth};
use serde::{Serialize, de::DeserializeOwned};
pub use time::Time;
pub(crate) use {
    context::UNANSWERED,
    live::{World, mark_of, read_body, read_current_latch},
    state::Edition,
};

use crate::{Message, QuestionId, Report, Set};

/// What a handler returns. An error, like a panic, undoes the turn, and the message's sender is told
/// `Missed(HandlerFailed)`.
pub type Handled = Result<(), Failure>;

/// Why a turn is to be undone. Any error converts to it with `?`.
#[derive(Debug)]
pub struct Failure(String);

impl Failure {
    /// A failure with this text.
    pub fn new(why: impl fmt::Display) -> Self {
        Self(why.to_string())
    }
}

impl<E: std::error::Error> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::new(error)
    }
}

/// An actor type. The value is the actor's state, which is saved with every turn that counts.
pub trait Actor: Serialize + DeserializeOwned + Send + 'static {
    /// What the cluster file and the rules call this type. Its actors are `NAME/0`, `NAME/1` and so on.
    const NAME: &'static str;

    /// Raise it whenever the state's type changes, however deep inside, and add an [`ActorDef::migrate`].
    const VERSION: u32 = 1;

    /// Likewise for the latch, with [`ActorDef::migrate_latch`].
    const LATCH_VERSION: u32 = 1;

    /// The small, separate state that safety handlers change and other handlers can only read; `()`
    /// for an actor that takes no safety messages. It starts as its default.
    type Latch: Default + Serialize + DeserializeOwned + Send + 'static;

    /// The actor's first turn, once in its life. If it fails four times, [`outcome`](Self::outcome) is told.
    fn start(&mut self, cx: &mut Context<'_, Self>) -> Handled {
        let _ = cx;
        Ok(())
    }

    /// The actor has gone back to an earlier state, by a restore or by a loss that an operator accepted, so the world
    /// may be ahead of it. This runs once for each restore, before the actor's other ordinary turns. Its failure is
    /// handled as that of [`start`](Self::start).
    fn restored(&mut self, cx: &mut Context<'_, Self>) -> Handled {
        let _ = cx;
        Ok(())
    }

    /// Hears what became of this actor's sends, its latch's too: failures always, and successes if
    /// [`Terms::report_success`](crate::Terms::report_success) asked. A group has one report.
    ///
    /// It also hears of a timer or a hook that has failed or was missed: see [`Report::is_timer`]. If it fails
    /// itself, it is tried again for about five seconds, and the operator is told.
    fn outcome(&mut self, report: Report, cx: &mut Context<'_, Self>) -> Handled {
        let _ = (report, cx);
        Ok(())
    }

    /// A [`Context::join`] is confirmed: every broadcast to the set is now for this actor too.
    fn joined(&mut self, set: Set, cx: &mut Context<'_, Self>) -> Handled {
        let _ = (set, cx);
        Ok(())
    }

    /// The deadline of a [`Context::ask`] has passed, and no answer will come.
    fn unanswered(&mut self, question: QuestionId, cx: &mut Context<'_, Self>) -> Handled {
        let _ = (question, cx);
        Ok(())
    }
}

/// An ordinary handler. Register it with [`ActorDef::handles`].
pub trait Handle<M: Message>: Actor {
    /// The time that a turn needs. Admission plans with this or the measured time, whichever is larger.
    const BUDGET: Duration;

    /// The bytes that a turn changes in its state and sends. Admission plans the log's time with these or the measured
    /// bytes, whichever are more. Over 40 KiB, the turn is a long one.
    const BYTES: usize = tidegate_proto::BYTE_BUDGET_DEFAULT;

    /// One turn. Nobody sees anything of it until it is on two disks.
    fn handle(&mut self, message: M, cx: &mut Context<'_, Self>) -> Handled;
}

/// A handler for a safety message. It has only the latch, so it never waits for an ordinary turn of the
/// same actor. Register it with [`ActorDef::handles_safety`].
///
/// ```
/// # use {serde::{Deserialize, Serialize}, tidegate::prelude::*};
/// # #[derive(Serialize, Deserialize)] struct Crane;
/// # #[derive(Serialize, Deserialize)] struct Stop;
/// # messages!(Stop = "stop");
/// impl Actor for Crane {
///     const NAME: &str = "crane";
///     type Latch = bool;
/// }
///
/// impl HandleSafety<Stop> for Crane {
///     const BUDGET: Duration = micros(5);
///     fn handle(stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
///         *stopped = true;
///         Ok(())
///     }
/// }
/// ```
pub trait HandleSafety<M: Message>: Actor {
    /// The time that a turn needs.
    const BUDGET: Duration;

    /// One turn.
    fn handle(latch: &mut Self::Latch, message: M, cx: &mut SafetyContext<'_>) -> Handled;
}
