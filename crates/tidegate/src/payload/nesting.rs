//! Decodes postcard within a bounded stack, since one byte can open another level of a type that nests.
//!
//! Each level reads at least a byte, so the stack is checked there. JSON's decoder has its own limit of 128 levels.

use postcard::{
    Deserializer, Error,
    de_flavors::{Flavor, Slice},
};
use serde::de::DeserializeOwned;

/// Some thousands of levels, and half of an ordinary thread's stack.
pub(crate) const MESSAGE_STACK_BYTES: usize = 1 << 20;
/// States are read on the node's own threads, which have more.
pub(crate) const STATE_STACK_BYTES: usize = 3 << 20;
/// Serde's own errors never have this code, and neither does a slice.
pub(crate) const TOO_DEEP: Error = Error::DeserializeBadCrc;

struct Shallow<'de> {
    bytes: Slice<'de>,
    /// Stacks grow downwards.
    floor: usize,
}

#[inline(always)]
fn stack_position() -> usize {
    let marker = 0_u8;
    (&raw const marker).addr()
}

impl<'de> Flavor<'de> for Shallow<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        if stack_position() < self.floor { Err(TOO_DEEP) } else { self.bytes.pop() }
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.bytes.finalize()
    }
}

/// Gives the bytes that are left over too.
pub(crate) fn take<T: DeserializeOwned>(bytes: &[u8], stack_bytes: usize) -> postcard::Result<(T, &[u8])> {
    let floor = stack_position().saturating_sub(stack_bytes);
    let mut deserializer = Deserializer::from_flavor(Shallow { bytes: Slice::new(bytes), floor });
    Ok((T::deserialize(&mut deserializer)?, deserializer.finalize()?))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use crate::payload::read_whole;

    #[derive(Debug, Deserialize)]
    enum Route {
        End,
        Next(#[allow(dead_code)] Box<Route>),
        Fork(#[allow(dead_code)] Vec<Route>),
    }

    #[test]
    fn a_message_may_nest_a_thousand_levels_but_not_a_million() {
        for level in [&[1][..], &[2, 1]] {
            let nested = |depth| read_whole::<Route>(&[level.repeat(depth), vec![0]].concat()).map(drop);
            assert_eq!(nested(1_000), Ok(()));
            assert_eq!(nested(1_000_000), Err("it is nested too deeply".into()));
        }
    }
}
