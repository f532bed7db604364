//! Encoding without needless copies.

mod reader;
mod writer;

use postcard::ser_flavors::Flavor;
use serde::Serialize;

pub use self::reader::Reader;
use crate::Blob;

pub trait Buffer {
    fn push_byte(&mut self, byte: u8);
    fn push_bytes(&mut self, bytes: &[u8]);
    fn push_first(&mut self, bytes: [u8; 8], count: usize);
    /// What it can take without growing.
    fn spare(&self) -> usize;
}

macro_rules! buffer {
    ($name:ty) => {
        impl Buffer for $name {
            #[inline]
            fn push_byte(&mut self, byte: u8) {
                self.push(byte);
            }

            #[inline]
            fn push_bytes(&mut self, bytes: &[u8]) {
                self.extend_from_slice(bytes);
            }

            #[inline]
            fn push_first(&mut self, bytes: [u8; 8], count: usize) {
                let end = self.len() + count;
                self.extend_from_slice(&bytes);
                self.truncate(end);
            }

            #[inline]
            fn spare(&self) -> usize {
                self.capacity() - self.len()
            }
        }
    };
}
buffer!(Vec<u8>);
buffer!(smallvec::SmallVec<[u8; 64]>);

/// postcard's own flavour for this copies slices byte by byte.
struct Appender<'a, B>(&'a mut B);

impl<B: Buffer> Flavor for Appender<'_, B> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push_byte(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            // Most numbers are this short, and not worth a call to copy them.
            [byte] => self.0.push_byte(byte),
            _ => self.0.push_bytes(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Adds a value's postcard to `out`.
pub fn append_postcard(value: &impl Serialize, out: &mut Vec<u8>) -> postcard::Result<()> {
    postcard::serialize_with_flavor(value, Appender(out))
}

pub fn append(value: &impl Serialize, out: &mut impl Buffer) {
    let Ok(()) = value.serialize(writer::Writer(out));
}

/// For something large, where a buffer that grows and is then copied would take four times its size.
pub fn exactly(value: &impl Serialize) -> Blob {
    let encode = || {
        let mut bytes = Blob::zeroed(postcard::experimental::serialized_size(value)?);
        postcard::to_slice(value, bytes.make_mut())?;
        postcard::Result::Ok(bytes)
    };
    encode().expect("the protocol's own types always encode")
}
