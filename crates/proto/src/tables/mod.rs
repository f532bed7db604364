//! Containers that keep every step short, and can undo what an entry did to them.

pub(crate) mod buckets;
pub(crate) mod chunks;
pub(crate) mod direct;
pub(crate) mod journal;
pub(crate) mod window;

pub(crate) use crate::ids::scatter;
