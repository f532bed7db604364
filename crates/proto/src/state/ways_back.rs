//! Keeps actors' large bodies as they were at a backup's cut, for the price of what changes in them.
//!
//! A copy of the state shares those bodies, so while it lives, the first change to each would copy it whole.

use rustc_hash::FxHashMap;

use super::Delta;
use crate::Blob;

/// A smaller body is encoded with the rest of the state.
pub(super) const KEPT_BYTES_MIN: usize = 1 << 10;

/// With the first slot that is still wanted. A copy of the state has none.
#[derive(Debug, Default)]
pub(super) struct WaysBack(Option<Box<(u32, FxHashMap<u32, WayBack>)>>);

impl Clone for WaysBack {
    fn clone(&self) -> Self {
        Self(None)
    }
}

#[derive(Debug, Default)]
pub(crate) struct WayBack {
    /// What the steps lead back from, unless that is the present body.
    start: Option<Blob>,
    /// The last is taken first.
    steps: Vec<Delta>,
    step_bytes: usize,
}

impl WaysBack {
    pub(super) fn keep(&mut self, is_wanted: bool) -> Self {
        Self(std::mem::replace(&mut self.0, is_wanted.then(Box::default)))
    }

    /// Call it before a body is changed, or with no `change` replaced.
    #[inline]
    pub(super) fn note(&mut self, slot: u32, body: &Blob, change: Option<Delta<&[u8]>>) {
        if let Some((first, ways)) = self.0.as_deref_mut()
            && slot >= *first
            && (body.len() >= KEPT_BYTES_MIN || ways.contains_key(&slot))
        {
            ways.entry(slot).or_default().add(body, change);
        }
    }

    /// Slots must be taken in order. `None` unless the ways have been kept.
    pub(super) fn take(&mut self, slot: u32, body: Option<&Blob>) -> Option<WayBack> {
        let (first, ways) = self.0.as_deref_mut()?;
        *first = slot + 1;
        let way = ways.remove(&slot).unwrap_or_default();
        Some(WayBack { start: Some(way.start.or(body.cloned())?), ..way })
    }
}

impl WayBack {
    #[cold]
    fn add(&mut self, body: &Blob, change: Option<Delta<&[u8]>>) {
        if self.start.is_some() {
            return;
        }
        let is_small =
            |it: &Delta<&[u8]>| it.dropped().is_some_and(|bytes| self.step_bytes + bytes < body.len() / 4);
        match change.filter(is_small).and_then(|it| it.reverse(body)) {
            Some(step) => {
                self.step_bytes += size_of::<Delta>() + step.bytes();
                self.steps.push(step);
            }
            None => self.start = Some(body.clone()),
        }
    }

    /// Gives the body at the cut. This can take long.
    pub(super) fn follow(self) -> Blob {
        let mut body = self.start.unwrap_or_default();
        self.steps.iter().rev().for_each(|step| step.apply(&mut body).expect("it was made for these bytes"));
        body
    }
}
