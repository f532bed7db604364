//! Fetches a run of bytes in parts, at a [`Pacer`]'s pace, and gives them in order.

use std::collections::BTreeMap;

use super::{
    Net,
    download::{Pacer, ROUND_BYTES},
};
use crate::{Blob, NodeId, Pool, ShardId, io::PartRequest};

/// Nothing is asked for beyond this much after a part that is missing.
const AHEAD_BYTES_MAX: u64 = 4 * ROUND_BYTES as u64;

#[derive(Default)]
pub(crate) struct Parts {
    asked: u64,
    /// By offset, from the first that is missing.
    open: BTreeMap<u64, Part>,
}

enum Part {
    Asked { ticket: u64, bytes: usize },
    Here(Blob),
}

impl Parts {
    /// Whether all bytes before this offset have been [given](Self::pop), and no others asked for.
    pub(crate) fn has_all_below(&self, end: u64) -> bool {
        self.asked == end && self.open.is_empty()
    }

    pub(crate) fn handle(&mut self, offset: u64, bytes: Blob) {
        if let Some(part) = self.open.get_mut(&offset)
            && matches!(*part, Part::Asked { bytes: wanted, .. } if wanted == bytes.len())
        {
            *part = Part::Here(bytes);
        }
    }

    /// The next bytes, if they have come.
    pub(crate) fn pop(&mut self) -> Option<Blob> {
        let first = self.open.first_entry().filter(|it| matches!(it.get(), Part::Here(_)))?;
        if let Part::Here(bytes) = first.remove() { Some(bytes) } else { None }
    }

    /// The next request for bytes before `end`, if the pacer allows one. Those that it has given up come first.
    pub(crate) fn ask(
        &mut self,
        net: &Net,
        pacer: &mut Pacer,
        asker: (ShardId, Pool),
        from: NodeId,
        end: u64,
    ) -> Option<PartRequest> {
        let lost = self.open.iter().find_map(|(&offset, part)| match *part {
            Part::Asked { ticket, bytes } if !pacer.awaits(ticket) => Some((offset, bytes)),
            _ => None,
        });
        let (offset, least) = lost.unwrap_or((self.asked, 0));
        if lost.is_none() && offset >= end.min(self.open.keys().next().unwrap_or(&offset) + AHEAD_BYTES_MAX) {
            return None;
        }
        let (ticket, allowed) = pacer.ask(net, asker, from, least)?;
        let bytes = if lost.is_some() { least } else { allowed.min((end - offset) as usize) };
        self.open.insert(offset, Part::Asked { ticket, bytes });
        self.asked = self.asked.max(offset + bytes as u64);
        Some(PartRequest { ticket, offset, bytes: bytes as u32 })
    }
}
