//! Messages, and the terms on which they are sent.

use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};
use tidegate_proto::{self as proto, Kind, Priority, Span, name_hash};

/// Something that can be sent.
///
/// ```
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Lift {
///     container: String,
/// }
///
/// impl tidegate::Message for Lift {
///     const NAME: &str = "lift";
/// }
/// ```
///
/// Messages wait in logs, so give a message a new name when its type changes. A node refuses a program that
/// does not, and a sender with another type of the same name fails its turn.
pub trait Message: Serialize + DeserializeOwned + 'static {
    /// What rules, logs and JSON clients call it.
    const NAME: &'static str;

    /// The kind under which this value is sent. Override it only for a type that is registered under
    /// several names with [`ActorDef::handles_as`](crate::ActorDef::handles_as).
    fn kind(&self) -> Kind {
        const { Kind(name_hash(Self::NAME)) }
    }
}

/// Implements [`Message`] for some types, each with its name.
///
/// ```
/// # #[derive(serde::Serialize, serde::Deserialize)] struct Lift;
/// # #[derive(serde::Serialize, serde::Deserialize)] struct Stop;
/// tidegate::messages!(Lift = "lift", Stop = "stop");
/// ```
#[macro_export]
macro_rules! messages {
    ($($message:ty = $name:literal),+ $(,)?) => {
        $(impl $crate::Message for $message {
            const NAME: &'static str = $name;
        })+
    };
}

/// A message of any kind as JSON text, for programs that do not have its Rust type.
#[derive(Clone, Copy, Debug)]
pub struct Json<'a> {
    /// The [`Message::NAME`] of its type.
    pub kind: &'a str,
    /// Its fields, such as `{"container": "MSKU 1234565"}`.
    pub text: &'a str,
}

/// That many microseconds.
pub const fn micros(n: u64) -> Duration {
    Duration::from_micros(n)
}

/// That many milliseconds.
pub const fn millis(n: u64) -> Duration {
    Duration::from_millis(n)
}

/// That many seconds.
pub const fn secs(n: u64) -> Duration {
    Duration::from_secs(n)
}

/// When and how urgently to deliver. Priority decides who is refused under overload; the deadline
/// decides who runs next.
///
/// ```
/// use tidegate::{Terms, millis};
///
/// let stop = Terms::safety(millis(20));
/// let hand_over = Terms::control(millis(150)).release(millis(40)).report_success();
/// ```
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Terms(pub(crate) proto::Terms);

impl Terms {
    /// The deadline runs from the call, or for an actor from the start of its turn.
    pub fn new(priority: Priority, deadline: Duration) -> Self {
        Self(proto::Terms {
            priority,
            deadline: deadline.into(),
            release: Span::ZERO,
            backdate: Span::ZERO,
            report_success: false,
            decided_before: Span::ZERO,
            unbatched: false,
        })
    }

    /// For [`HandleSafety`](crate::HandleSafety) handlers and endpoints. Never waits for other traffic.
    pub fn safety(deadline: Duration) -> Self {
        Self::new(Priority::Safety, deadline)
    }

    /// The last ordinary traffic to be refused.
    pub fn control(deadline: Duration) -> Self {
        Self::new(Priority::Control, deadline)
    }

    /// Refused before `control`.
    pub fn normal(deadline: Duration) -> Self {
        Self::new(Priority::Normal, deadline)
    }

    /// The first to be refused.
    pub fn bulk(deadline: Duration) -> Self {
        Self::new(Priority::Bulk, deadline)
    }

    /// Not to be delivered earlier than this after sending.
    #[must_use]
    pub fn release(mut self, after: Duration) -> Self {
        self.0.release = after.into();
        self
    }

    /// Counts as sent this much earlier, such as when a sensor was read. Deadline and release run from then.
    #[must_use]
    pub fn backdate(mut self, by: Duration) -> Self {
        self.0.backdate = by.into();
        self
    }

    /// Tells the sending actor of success too. Failures are always reported, and a client hears of both.
    #[must_use]
    pub fn report_success(mut self) -> Self {
        self.0.report_success = true;
        self
    }

    /// Sends and runs it at once, where a far deadline would let it wait for company. That costs packets and wake-ups.
    /// A node that is short of processor time may batch it all the same.
    #[must_use]
    pub fn unbatched(mut self) -> Self {
        self.0.unbatched = true;
        self
    }
}

impl From<Terms> for proto::Terms {
    fn from(terms: Terms) -> Self {
        terms.0
    }
}
