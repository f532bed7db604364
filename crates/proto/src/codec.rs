//! Encoding without needless copies.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

use crate::Blob;

/// postcard's own flavour for this copies slices byte by byte.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub(crate) fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(out)).expect("the protocol's own types always encode");
}

/// For something large, where a buffer that grows and is then copied would take four times its size.
pub(crate) fn exactly(value: &impl Serialize) -> Blob {
    let encode = || {
        let mut bytes = Blob::zeroed(postcard::experimental::serialized_size(value)?);
        postcard::to_slice(value, bytes.make_mut())?;
        postcard::Result::Ok(bytes)
    };
    encode().expect("the protocol's own types always encode")
}
