//! Parks a machine that is in repair, and takes it back.

use std::{
    thread,
    time::{Duration, Instant},
};

use futures_lite::future::block_on;
use tidegate_proto::{
    ActorId, Order,
    inquiry::{Finding, Freshness, Query, Reply},
};

use super::{Client, Inquiries, ReadError};
use crate::{Unknown, millis};

const ASK_EVERY: Duration = millis(50);

/// Why a machine may not have been parked or unparked.
#[derive(Debug, thiserror::Error, miette::Diagnostic)]
#[non_exhaustive]
pub enum ParkError {
    /// The cluster file lists no such actor, or it has retired.
    #[error(transparent)]
    Unknown(#[from] Unknown),
    /// The client's key was not issued with `--operator`.
    #[error("this is not an operator's key")]
    Forbidden,
    /// No leader of the actor's shard confirmed the order in time.
    #[error("shard {0} has not confirmed the order, which may or may not count")]
    #[diagnostic(help(
        "`status` says what the shard needs, also to finish a move. After an `apply` that did not finish, most nodes must \
         run too. Give the order again"
    ))]
    Unconfirmed(u32),
    /// Somebody parked it anew while it was being unparked.
    #[error("it has been parked again meanwhile")]
    ParkedAgain,
}

impl Client {
    /// Stops this actor's machine, keeps it from moving whoever resumes it, and leaves its gateway out of the alerts.
    /// It returns once that has counted, and waits about this long at most.
    pub fn blocking_park(&self, actor: &str, within: Duration) -> Result<(), ParkError> {
        let mut first = None;
        self.steer(actor, within, |slot, parking| {
            Ok(match (*first.get_or_insert(parking), parking) {
                (_, None) => Some(Order::Park(slot)),
                // An order to end that parking may be on its way.
                (Some(old), Some(mark)) if old == mark => Some(Order::RenewParking { slot, mark }),
                _ => None,
            })
        })
    }

    /// Ends the [parking](Self::blocking_park), if there is one. The machine stays stopped until its next resume.
    pub fn blocking_unpark(&self, actor: &str, within: Duration) -> Result<(), ParkError> {
        let mut first = None;
        self.steer(actor, within, |slot, parking| match parking {
            Some(mark) if *first.get_or_insert(mark) != mark => Err(ParkError::ParkedAgain),
            _ => Ok(parking.map(|mark| Order::Unpark { slot, mark })),
        })
    }

    /// Reads the actor's committed parking and gives the `next` order, until there is none.
    fn steer(
        &self,
        actor: &str,
        within: Duration,
        mut next: impl FnMut(u32, Option<u64>) -> Result<Option<Order>, ParkError>,
    ) -> Result<(), ParkError> {
        let (ActorId { shard, slot }, began) = (self.directory().actor(actor)?, Instant::now());
        let inquiries = Inquiries::new(self);
        while began.elapsed() < within {
            inquiries.ask(shard, Query::Parking(slot), Freshness::Current);
            match block_on(inquiries.next()).1 {
                Ok(Reply {
                    freshness: Freshness::Current,
                    finding: Finding::Parking { is_living, mark },
                    ..
                }) => {
                    if !is_living {
                        return Err(Unknown::new("living actor", actor).into());
                    }
                    let Some(order) = next(slot, mark)? else { return Ok(()) };
                    self.order(shard, &[order]);
                }
                Err(ReadError::Forbidden) => return Err(ParkError::Forbidden),
                _ => {}
            }
            thread::sleep(ASK_EVERY);
            if self.seatings().iter().any(|(_, it)| it.forbidden) {
                return Err(ParkError::Forbidden);
            }
        }
        Err(ParkError::Unconfirmed(shard.0))
    }
}
