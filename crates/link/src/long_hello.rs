//! A Hello with a long grant, in parts that every path carries.
//!
//! A part is its prefix, its number, the count of parts, and its bytes. Nothing is authenticated or answered until the
//! Hello is whole, so a false part can only spoil one try, and the room for parts is fixed.

use std::{hash::BuildHasher, net::SocketAddr};

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    MTU_RANGE,
    datagram::{Dropped, PREFIX_BYTES, Prefix, SessionId, Type},
};

/// The longest datagram that fits the least MTU, with IPv6's headers.
pub(crate) const DATAGRAM_BYTES_MAX: usize = *MTU_RANGE.start() - 48;
const PART_BYTES: usize = DATAGRAM_BYTES_MAX - PREFIX_BYTES - 2;
const PARTS_MAX: usize = 4;
/// A Hello's parts leave together, so few are open at once.
const SLOTS: u64 = 256;

pub(crate) fn split(session: SessionId, hello: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let (prefix, count) =
        (Prefix::plain(Type::HelloPart, session).encode(), hello.len().div_ceil(PART_BYTES));
    (0..)
        .zip(hello.chunks(PART_BYTES))
        .map(move |(number, part)| [&prefix[..], &[number, count as u8], part].concat())
}

#[derive(Default)]
pub(crate) struct LongHellos(FxHashMap<u64, Partial>);

struct Partial {
    caller: (SocketAddr, SessionId),
    parts: Vec<Option<Vec<u8>>>,
}

impl LongHellos {
    /// Gives the Hello once it is whole.
    pub(crate) fn add(
        &mut self,
        caller: (SocketAddr, SessionId),
        datagram: &[u8],
    ) -> Result<Option<Vec<u8>>, Dropped> {
        let (&[number, count], part) =
            datagram[PREFIX_BYTES..].split_first_chunk().ok_or(Dropped::Malformed)?;
        let (number, count, slot) =
            (usize::from(number), usize::from(count), FxBuildHasher.hash_one(caller) % SLOTS);
        if number >= count || count > PARTS_MAX || part.len() > PART_BYTES {
            return Err(Dropped::Malformed);
        }
        let own = self.0.remove(&slot).filter(|it| it.caller == caller && it.parts.len() == count);
        let mut parts = own.map_or_else(|| vec![None; count], |it| it.parts);
        parts[number] = Some(part.into());
        if parts.contains(&None) {
            self.0.insert(slot, Partial { caller, parts });
            return Ok(None);
        }
        let hello: Vec<_> = parts.into_iter().flatten().flatten().collect();
        let is_hello = hello.starts_with(&Prefix::plain(Type::Hello, caller.1).encode());
        if is_hello { Ok(Some(hello)) } else { Err(Dropped::Malformed) }
    }
}
