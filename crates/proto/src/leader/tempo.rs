//! How much of its plan a shard really gets done while it has a backlog.
//!
//! The rest is lost between batches, to other threads, to saving large states, and to the node's own thread,
//! which also reads, admits, logs and follows other shards. All of that shows in the time from one full batch
//! to the next.

use crate::{Instant, Pool, Span};

/// A short deadline is met or missed at the pace of the moment, and a long one at the average.
const MEMORIES: [Span; 2] = [Span::millis(30), Span::millis(500)];
/// Lost time counts this many times, since the pace of the moment varies widely.
const CAUTION: [i64; 2] = [3, 1];
/// The part of the workers' time that the priorities' shares take to go into turns, in thousandths.
const EXPECTED: i64 = 880;
/// Equipment's batches are short and give way to stops. A flood fills its far deadlines before that is measured.
const EQUIPMENT_USUAL: i64 = 620;

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    planned: Span,
    elapsed: Span,
}

#[derive(Debug)]
pub(super) struct Tempo {
    /// One for each of [`MEMORIES`].
    records: [Record; 2],
    /// What each takes for granted until it has measured, in thousandths.
    usual: [i64; 2],
    /// The last batch's start and cost, if it was full and more work was waiting behind it.
    last: Option<(Instant, Span)>,
    measured: bool,
}

impl Tempo {
    pub(super) fn new(pool: Pool) -> Self {
        let usual = [1000, if pool == Pool::Equipment { EQUIPMENT_USUAL } else { 1000 }];
        let mut tempo = Self { records: Default::default(), usual, last: None, measured: false };
        tempo.fade();
        tempo
    }

    pub(super) fn start_batch(&mut self, now: Instant, cost: Span, more_waits: bool, workers: i64) {
        let Some((started, planned)) = std::mem::replace(&mut self.last, more_waits.then_some((now, cost)))
        else {
            return;
        };
        self.measured = true;
        for (record, memory) in self.records.iter_mut().zip(MEMORIES) {
            // One stall says little of what is to come.
            record.add(planned, ((now - started) * workers).min(planned * workers + memory / 8), memory);
        }
    }

    /// A turn was planned, but did not run or does not count.
    pub(super) fn undo(&mut self, cost: Span) {
        if let Some((_, planned)) = &mut self.last {
            *planned = (*planned - cost).max(Span::ZERO);
        }
    }

    /// No turn was waiting for the worker, so the time until the next batch means nothing.
    pub(super) fn idle(&mut self) {
        self.last = None;
    }

    /// An estimate so low that no backlog forms would never be measured again.
    pub(super) fn fade(&mut self) {
        if !std::mem::take(&mut self.measured) {
            for ((record, memory), usual) in self.records.iter_mut().zip(MEMORIES).zip(self.usual) {
                record.add(memory / 4 * usual / 1000, memory / 4, memory);
            }
        }
    }

    /// What is left of a share of the next `slack`.
    pub(super) fn discount(&self, share: i64, slack: Span) -> i64 {
        let memory = usize::from(slack >= MEMORIES[1]);
        let Record { planned, elapsed } = self.records[memory];
        let lost = (elapsed * EXPECTED / 1000 - planned).max(Span::ZERO) * CAUTION[memory];
        if lost == Span::ZERO { share } else { (share * planned.0 / (planned + lost).0).max(share / 50) }
    }
}

impl Record {
    fn add(&mut self, planned: Span, elapsed: Span, memory: Span) {
        (self.planned, self.elapsed) = (self.planned + planned, self.elapsed + elapsed);
        if self.elapsed > memory {
            (self.planned, self.elapsed) = (self.planned / 2, self.elapsed / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOON: Span = Span::millis(20);
    const LATE: Span = Span::secs(5);

    /// Starts a full batch, planned at 1 ms, after each of these gaps.
    fn after(gaps_ms: impl IntoIterator<Item = i64>) -> Tempo {
        let (mut tempo, mut now) = (Tempo::new(Pool::Planning), Instant(0));
        for gap in gaps_ms {
            now += Span::millis(gap);
            tempo.start_batch(now, Span::millis(1), true, 1);
        }
        tempo
    }

    #[test]
    fn it_learns_how_far_batches_fall_behind_their_plan_and_forgets_it() {
        assert_eq!(after([1; 20]).discount(1000, SOON), 1000);
        let mut tempo = after([4; 30]);
        assert!((110..150).contains(&tempo.discount(1000, SOON)));
        assert!(tempo.discount(1000, LATE) > 500, "a long deadline goes by a long memory");
        (0..24).for_each(|_| tempo.fade());
        assert_eq!([SOON, LATE].map(|slack| tempo.discount(1000, slack)), [1000; 2]);
    }

    #[test]
    fn one_stall_or_an_idle_spell_teaches_it_little() {
        assert!([SOON, LATE].iter().all(|&slack| after([1, 1, 5000]).discount(1000, slack) > 500));
        let mut tempo = after([1]);
        tempo.idle();
        tempo.start_batch(Instant(0) + Span::secs(1), Span::millis(1), true, 1);
        assert_eq!(tempo.discount(1000, SOON), 1000);
    }
}
