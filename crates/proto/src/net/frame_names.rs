//! What an envelope carries, in words, for a simulator's count of datagrams.

use std::collections::BTreeSet;

use super::frame::{Frame, Header, Path};
use crate::{codec::Reader, group::GroupMessage};

/// An envelope with no frames is a clock sample, or keeps a lane open.
pub fn frame_names(envelope: &[u8]) -> BTreeSet<String> {
    let (mut reader, mut frames) = (Reader::new(envelope), Vec::<Frame>::new());
    if reader.read::<Header>().is_ok() {
        while !reader.rest().is_empty() && reader.read_into(&mut frames).is_some() {}
    }
    frames.iter().map(name).collect()
}

fn name(frame: &Frame) -> String {
    match frame {
        Frame::Submit(submit) if submit.stream.track.is_safety() => "Stop".into(),
        Frame::Submit(submit) if submit.path != Path::Leader => format!("{:?}", submit.path),
        Frame::Submit(submit) if submit.range().is_empty() => "Ask".into(),
        Frame::Receipt(receipt) if receipt.stream.track.is_safety() => "StopReceipt".into(),
        Frame::Replicate(replicate) => variant(&replicate.message),
        Frame::ToGateway(said) => variant(&said.word),
        Frame::FromGateway(said) => variant(&said.word),
        Frame::Group { message: GroupMessage::SetStop(word), .. } => variant(word),
        Frame::Group { message, .. } => variant(message),
        Frame::Operation { what, .. } => variant(what),
        _ => variant(frame),
    }
}

/// The first word that `Debug` gives. The rest is never formatted.
fn variant(value: &impl std::fmt::Debug) -> String {
    struct FirstWord(String);

    impl std::fmt::Write for FirstWord {
        fn write_str(&mut self, word: &str) -> std::fmt::Result {
            if self.0.is_empty() {
                self.0 = word.into();
            }
            Err(std::fmt::Error)
        }
    }

    let mut first = FirstWord(String::new());
    _ = std::fmt::write(&mut first, format_args!("{value:?}"));
    first.0
}
