//! The progress bar. It is drawn on standard error, and only if that is a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tidegate_check::{MILLISECOND, nanos};
use tidegate_scenario::{Effect, Scenario};

use crate::report::node_list;

pub(crate) struct Progress {
    bar: ProgressBar,
    warmup: i64,
    duration: i64,
    /// The end of the warm-up, while traffic runs.
    start: Option<i64>,
}

impl Progress {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let style = ProgressStyle::with_template("{spinner} {elapsed:>3} [{bar:30}] {prefix} {wide_msg}");
        let bar = ProgressBar::new((scenario.warmup + scenario.end()).as_millis() as u64)
            .with_style(style.expect("the template is valid").progress_chars("=> "))
            .with_finish(ProgressFinish::AndClear);
        Self { bar, warmup: nanos(scenario.warmup), duration: nanos(scenario.duration), start: None }
    }

    pub(crate) fn doing(&mut self, what: &'static str) {
        self.start = None;
        self.bar.set_message("");
        self.bar.set_prefix(what);
    }

    pub(crate) fn run_from(&mut self, start: i64) {
        self.start = Some(start);
    }

    pub(crate) fn struck(&self, effect: Effect, nodes: &[u32]) {
        self.bar.set_message(format!("(last fault: {} {})", effect.name(), node_list(nodes)));
    }

    pub(crate) fn at(&self, now: i64) {
        if let Some(start) = self.start {
            self.bar.set_position(((now - start + self.warmup).max(0) / MILLISECOND) as u64);
            self.bar.set_prefix(match now - start {
                ..0 => "warming up",
                time if time < self.duration => "measuring",
                _ => "waiting for the last deadlines",
            });
        }
        self.bar.tick();
    }
}
