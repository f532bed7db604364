//! What a shard's log keeps of stops. Only an actor's [`table`] says which stand there.

mod dates;
mod former;
mod holders;
mod owed;
mod sets;
mod table;

pub(crate) use self::{
    dates::{StopDate, StopSort},
    former::FormerStops,
    holders::Holders,
    owed::{Likeness, StopTurn, Trace},
    sets::{HolderChange, SetStops, StopList},
    table::{KeptResume, Paired, Progress, ResumeTurn, RowDate, Scope, StopChange, StopRow, StopTable},
};
