//! The nondeterminism of one step.

use std::{fmt, hash::BuildHasher, panic::Location};

use fastrand::Rng;
use foldhash::quality::FixedState;

/// Answers a step's questions, and remembers the answers so that the step can be repeated.
#[derive(Default)]
pub struct Choices {
    /// Each answer, and how many there were to choose from.
    answers: Vec<(u8, u8)>,
    asked: usize,
    /// Without it, a new question gets its first answer.
    rng: Option<Rng>,
    seed: u64,
    notes: Option<Vec<String>>,
}

impl Choices {
    /// A number below `count`.
    pub fn pick(&mut self, count: usize) -> usize {
        self.answer(count, |rng| rng.usize(..count))
    }

    pub fn either(&mut self) -> bool {
        self.pick(2) == 1
    }

    /// Like [`Self::either`], but a random walk says yes about once in `odds`. Each walk skews the odds
    /// of each question in its own way, since an even mixture of faults seldom makes a rare story.
    #[track_caller]
    pub fn rarely(&mut self, odds: u32) -> bool {
        let (seed, line) = (self.seed, Location::caller().line());
        self.answer(2, |rng| {
            let skew = [0.2, 1.0, 1.0, 5.0][FixedState::with_seed(seed).hash_one(line) as usize % 4];
            usize::from(rng.f64() * (1.0 + f64::from(odds - 1) * skew) < 1.0)
        }) == 1
    }

    /// Adds a line to a counterexample's story.
    #[inline]
    pub fn note(&mut self, line: fmt::Arguments<'_>) {
        if let Some(notes) = &mut self.notes {
            notes.push(line.to_string());
        }
    }

    fn answer(&mut self, count: usize, draw: impl FnOnce(&mut Rng) -> usize) -> usize {
        if self.asked == self.answers.len() {
            let count = u8::try_from(count).expect("a question has few answers");
            self.answers.push((self.rng.as_mut().map_or(0, draw) as u8, count));
        }
        self.asked += 1;
        self.answers[self.asked - 1].0.into()
    }

    pub(crate) fn random(seed: u64) -> Self {
        Self { rng: Some(Rng::with_seed(seed)), seed, ..Self::default() }
    }

    pub(crate) fn replaying(answers: &[u8]) -> Self {
        let answers = answers.iter().map(|&answer| (answer, 0)).collect();
        Self { answers, ..Self::default() }
    }

    pub(crate) fn with_notes(self) -> Self {
        Self { notes: Some(Vec::new()), ..self }
    }

    pub(crate) fn answers(&self) -> Box<[u8]> {
        self.answers.iter().map(|&(answer, _)| answer).collect()
    }

    pub(crate) fn into_notes(self) -> Vec<String> {
        self.notes.unwrap_or_default()
    }

    pub(crate) fn forget(&mut self) {
        self.answers.clear();
        self.asked = 0;
    }

    /// Moves to the next combination of answers, like an odometer. False after the last.
    pub(crate) fn advance(&mut self) -> bool {
        self.asked = 0;
        while self.answers.pop_if(|(answer, count)| *answer + 1 == *count).is_some() {}
        self.answers.last_mut().map(|(answer, _)| *answer += 1).is_some()
    }
}
