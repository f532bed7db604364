//! Runs many seeds, counts the violations by kind, and tells one story of each kind.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Mutex,
};

use fastrand::Rng;

use super::{
    draw::{Draw, Rules, STEPS_MAX},
    judge::Violation,
    record::Time,
    steps::Trial,
    terminal::Terminal,
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stories {
    None,
    Whole,
    /// That takes a run for each step.
    Shortened,
}

struct Failure {
    kind: String,
    story: String,
}

/// Gives how many moves it has judged.
fn trial(seed: u64, rules: Rules, left_out: &BTreeSet<usize>) -> Result<usize, Failure> {
    // Close seeds would begin with like choices.
    let mut rng = Rng::with_seed(Rng::with_seed(seed).u64(..));
    let draw = Draw::new(&mut rng, rules);
    let mut trial = Trial::new(Terminal::new(seed, draw.clone()));
    let run = catch_unwind(AssertUnwindSafe(|| {
        let steps = (0..draw.steps).map(|step| (step, rng.fork())).filter(|it| !left_out.contains(&it.0));
        steps.for_each(|(step, rng)| trial.step(rng, step + 1 == draw.steps));
        trial.end(rules)
    }));
    let panicked = |why: Box<dyn std::any::Any + Send>| {
        let text = why.downcast_ref::<String>().map(String::as_str).or(why.downcast_ref::<&str>().copied());
        let text = text.unwrap_or_default().into();
        Some(Violation { kind: "Panic".into(), cart: None, at: trial.terminal.now(), text })
    };
    let Some(Violation { kind, cart, at, text }) = run.unwrap_or_else(panicked) else {
        return Ok(trial.terminal.record.moves.len());
    };
    let story = format!("  {draw}\n{}  {} {text}\n", trial.terminal.record.story(cart, at), Time(at));
    Err(Failure { kind, story })
}

/// Leaves out each step without which the seed still fails in the same way.
fn shortened(seed: u64, rules: Rules, mut failure: Failure) -> Failure {
    let mut left_out = BTreeSet::new();
    for step in (0..STEPS_MAX).rev() {
        left_out.insert(step);
        match trial(seed, rules, &left_out) {
            Err(shorter) if shorter.kind == failure.kind => failure = shorter,
            _ => _ = left_out.remove(&step),
        }
    }
    failure
}

/// Panics if any seed fails. It first prints the story of one failure of each kind.
pub(super) fn search(rules: Rules, seeds: Range<u64>, threads: usize, stories: Stories) {
    let (count, seeds, results) = (seeds.end - seeds.start, Mutex::new(seeds), Mutex::new(BTreeMap::new()));
    let next_seed = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next_seed() {
            let result = trial(seed, rules, &BTreeSet::new());
            results.lock().unwrap().insert(seed, result);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));

    let (mut moves, mut kinds) = (0, BTreeMap::<_, (Failure, Vec<u64>)>::new());
    for (seed, result) in results.into_inner().unwrap() {
        match result {
            Ok(judged) => moves += judged,
            Err(failure) => kinds.entry(failure.kind.clone()).or_insert((failure, Vec::new())).1.push(seed),
        }
    }
    let (mut summary, failed) = (String::new(), kinds.values().map(|it| it.1.len()).sum::<usize>());
    for (kind, (failure, seeds)) in kinds {
        summary += &format!("\n{:5} {kind}, as with seeds {:?}", seeds.len(), &seeds[..seeds.len().min(8)]);
        let failure =
            if stories == Stories::Shortened { shortened(seeds[0], rules, failure) } else { failure };
        if stories != Stories::None {
            println!(
                "{kind}, with RULES={} SEEDS={}..{}:\n{}",
                rules.0,
                seeds[0],
                seeds[0] + 1,
                failure.story
            );
        }
    }
    assert!(failed == 0, "{failed} of {count} seeds fail:{summary}");
    println!("{count} seeds pass, with {moves} moves");
}
