//! What reaches a leader while it hands over goes on to its successor.
//!
//! It takes no new work then. Each sender would have to notice and repeat, which costs several ticks.

use super::Shard;
use crate::{
    Lane,
    host::Host,
    net::frame::{Frame, Path, Submit},
};

/// Senders repeat whatever is beyond this.
const FRAMES_MAX: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Parting(Vec<Frame>);

impl Parting {
    pub(super) fn note(&mut self, frame: &Frame, is_handing_over: bool) {
        match frame {
            _ if !is_handing_over => self.0.clear(),
            _ if self.0.len() == FRAMES_MAX => {}
            // Stops go to all three replicas anyway.
            Frame::Submit(submit) if !submit.stream.track.is_safety() => {
                self.0.push(Frame::Submit(Submit { path: Path::Forwarded, ..submit.clone() }))
            }
            Frame::Group { to, message, .. } => {
                self.0.push(Frame::Group { to: *to, forwarded: true, message: message.clone() })
            }
            _ => {}
        }
    }
}

impl Shard {
    pub(super) fn pass_to_successor(&mut self, host: &mut Host) {
        for frame in std::mem::take(&mut self.parting.0) {
            self.forward(host, host.net.step.at_once(Lane::Prompt), frame);
        }
    }
}
