//! Breadth-first search of every state, and random walks.

use std::{
    fmt,
    hash::{BuildHasher, Hash},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex},
};

use foldhash::{HashSet, quality::FixedState};
use rayon::prelude::*;

use crate::Choices;

pub trait Model: Sync {
    type State: Clone + Hash;

    fn start(&self) -> Self::State;

    /// One step of the world. It may depend on nothing but `state` and `choices`.
    fn step(&self, state: &mut Self::State, choices: &mut Choices) -> Result<(), Stop>;

    /// Ends all faults, and fails unless the protocol then finishes its work.
    fn finish(&self, state: &mut Self::State, choices: &mut Choices) -> Result<(), Stop>;
}

/// Why a step gives no next state.
#[derive(Debug)]
pub enum Stop {
    /// These choices are not possible here, or go beyond the bounds.
    Disabled,
    Violation(String),
}

/// A step's precondition.
pub fn require(possible: bool) -> Result<(), Stop> {
    if possible { Ok(()) } else { Err(Stop::Disabled) }
}

/// Uses one of a bounded number.
pub(crate) fn spend(spent: &mut u8, bound: u8) -> Result<(), Stop> {
    require(*spent < bound)?;
    *spent += 1;
    Ok(())
}

/// Skips what is not possible.
pub(crate) fn if_possible(result: Result<(), Stop>) -> Result<(), Stop> {
    if let Err(Stop::Disabled) = result { Ok(()) } else { result }
}

/// A property.
pub fn ensure(holds: bool, otherwise: &str) -> Result<(), Stop> {
    if holds { Ok(()) } else { Err(Stop::Violation(otherwise.into())) }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    /// Distinct for [`explore`]; merely visited for [`walk`].
    pub states: usize,
    /// The steps in the longest path.
    pub depth: usize,
}

pub struct Counterexample {
    pub violation: String,
    /// The notes of each step.
    pub steps: Vec<Vec<String>>,
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (number, notes) in (1..).zip(&self.steps) {
            writeln!(f, "{number:3}. {}", notes.join("\n       "))?;
        }
        write!(f, "violation after {} steps: {}", self.steps.len(), self.violation)
    }
}

/// The answers of each step, last step first.
#[derive(Clone, Default)]
struct Path(Option<Arc<(Box<[u8]>, Path)>>);

impl Path {
    fn then(&self, choices: &Choices) -> Self {
        Self(Some(Arc::new((choices.answers(), self.clone()))))
    }

    fn steps(&self) -> impl Iterator<Item = &[u8]> {
        let steps: Vec<_> = std::iter::successors(self.0.as_ref(), |step| step.1.0.as_ref()).collect();
        steps.into_iter().rev().map(|step| &*step.0)
    }
}

/// Visits every reachable state, and gives a shortest counterexample if there is one.
///
/// States are told apart by a 64-bit hash, so among n states one is skipped with a chance of n² / 2⁶⁵.
pub fn explore<M: Model>(model: &M) -> Result<Coverage, Counterexample> {
    let seen: Vec<Mutex<HashSet<u64>>> = (0..1024).map(|_| Mutex::default()).collect();
    let is_new = |state: &M::State| {
        let hash = FixedState::default().hash_one(state);
        seen[hash as usize % seen.len()].lock().expect("no holder panics").insert(hash)
    };
    is_new(&model.start());
    let (mut frontier, mut coverage) = (vec![Path::default()], Coverage::default());
    loop {
        coverage.states += frontier.len();
        // Rebuilding each state from its path saves memory, and threads then share no reference counts.
        let expanded = frontier
            .into_par_iter()
            .map_init(|| model.start(), |start, path| expand(model, start, &path, is_new));
        let levels = expanded.collect::<Result<Vec<_>, Path>>().map_err(|path| explain(model, &path))?;
        frontier = levels.into_iter().flatten().collect();
        if frontier.is_empty() {
            return Ok(coverage);
        }
        coverage.depth += 1;
    }
}

/// The new successors of the state at the end of `path`, or the path to a violation.
fn expand<M: Model>(
    model: &M,
    start: &M::State,
    path: &Path,
    is_new: impl Fn(&M::State) -> bool,
) -> Result<Vec<Path>, Path> {
    let mut state = start.clone();
    for answers in path.steps() {
        model.step(&mut state, &mut Choices::replaying(answers)).expect("a model is deterministic");
    }
    guarded(|| model.finish(&mut state.clone(), &mut Choices::default())).map_err(|_| path.clone())?;
    let (mut successors, mut choices) = (Vec::new(), Choices::default());
    loop {
        let mut next = state.clone();
        match guarded(|| model.step(&mut next, &mut choices)) {
            Ok(()) if is_new(&next) => successors.push(path.then(&choices)),
            Ok(()) | Err(Stop::Disabled) => {}
            Err(Stop::Violation(_)) => return Err(path.then(&choices)),
        }
        if !choices.advance() {
            return Ok(successors);
        }
    }
}

/// Takes one random path for each seed, trying this many steps in each.
pub fn walk<M: Model>(model: &M, seeds: u64, attempts: usize) -> Result<Coverage, Counterexample> {
    let walks = (0..seeds).into_par_iter().map(|seed| {
        let (mut state, mut path, mut steps) = (model.start(), Path::default(), 0);
        let mut choices = Choices::random(seed);
        for _ in 0..attempts {
            choices.forget();
            let mut next = state.clone();
            match guarded(|| model.step(&mut next, &mut choices)) {
                Ok(()) => (state, path, steps) = (next, path.then(&choices), steps + 1),
                Err(Stop::Disabled) => {}
                Err(Stop::Violation(_)) => return Err(path.then(&choices)),
            }
        }
        guarded(|| model.finish(&mut state, &mut Choices::default())).map_err(|_| path)?;
        Ok(Coverage { states: steps, depth: steps })
    });
    let sum =
        |a: Coverage, b: Coverage| Ok(Coverage { states: a.states + b.states, depth: a.depth.max(b.depth) });
    walks.try_reduce(Coverage::default, sum).map_err(|path| explain(model, &path))
}

/// Runs a path again, this time with its notes.
fn explain<M: Model>(model: &M, path: &Path) -> Counterexample {
    let (mut state, mut steps) = (model.start(), Vec::new());
    for answers in path.steps().map(Some).chain([None]) {
        let mut choices = Choices::replaying(answers.unwrap_or_default()).with_notes();
        let result = guarded(|| match answers {
            Some(_) => model.step(&mut state, &mut choices),
            None => model.finish(&mut state, &mut choices),
        });
        steps.push(choices.into_notes());
        if let Err(Stop::Violation(violation)) = result {
            return Counterexample { violation, steps };
        }
    }
    panic!("the model is not deterministic: a violation did not repeat");
}

/// An assertion that fails in the checked code is a violation too.
fn guarded(step: impl FnOnce() -> Result<(), Stop>) -> Result<(), Stop> {
    catch_unwind(AssertUnwindSafe(step)).unwrap_or_else(|_| ensure(false, "the code panicked"))
}
