//! A shard has more topics than it tells apart. Its readers are compared with a plain list.

use std::{ops::Range, sync::Arc};

use tidegate_proto::{topics::matches, *};
use tidegate_sim::Rng;

use crate::{lab::*, topic_files::read, topics::publish};

/// The topic of each record, by its note.
#[derive(Default)]
struct Published(Vec<String>);

impl Published {
    fn add(&mut self, lab: &mut Lab, topics: Vec<String>, bytes: usize) {
        let (letter, first) = (lab.note(planner(0, 0)), self.0.len() as u32);
        self.0.extend(topics.clone());
        lab.script(&letter, move |turn, _| {
            (first..).zip(&topics).for_each(|(note, it)| publish(turn, it, note, bytes))
        });
        let sent = lab.send(&letter, control(300));
        lab.expect_delivered(&sent);
    }

    /// More than `topic_bytes`. It also pushes all earlier records out of the ring.
    fn flood(&mut self, lab: &mut Lab, topic: &str) {
        (0..20).for_each(|_| self.add(lab, vec![topic.into()], 100_000));
    }

    /// The reader must get each record of the topics that match `kept`, and a gap exactly if it misses any other.
    #[track_caller]
    fn check(&self, lab: &mut Lab, pattern: &str, kept: &[&str]) {
        let found = read(lab, pattern, ms(500));
        let notes = Vec::from_iter(found.iter().filter_map(|it| it.ok()));
        assert!(
            notes.is_sorted_by(|a, b| a < b)
                && notes.iter().all(|&it| matches(pattern, &self.0[it as usize]))
        );
        let wanted = (0..).zip(&self.0).filter(|(_, topic)| matches(pattern, topic));
        let missed = Vec::from_iter(wanted.filter(|(note, _)| notes.binary_search(note).is_err()));
        assert_eq!(
            missed.iter().find(|(_, topic)| kept.iter().any(|it| matches(it, topic))),
            None,
            "{pattern}"
        );
        assert_eq!(notes.len() < found.len(), !missed.is_empty(), "{pattern}");
    }
}

fn names(prefix: &str, numbers: Range<u32>) -> Vec<String> {
    numbers.map(|number| format!("{prefix}/{number}")).collect()
}

fn lab(seed: u64) -> Lab {
    Lab::new(seed, |setup| Arc::make_mut(&mut setup.cluster).settings.topic_bytes = 1 << 20)
}

#[test]
fn no_record_within_its_retention_is_missing_and_no_reader_that_has_all_is_given_a_gap() {
    for seed in 0..4 {
        lab(seed).run(|lab| {
            let (mut rng, mut published) = (Rng::with_seed(seed), Published::default());
            published.add(lab, vec!["moves".into()], 0);
            for _ in 0..16 {
                let (first, prefix) = (rng.u32(..400), ["brief", "lasting", "usual"][rng.usize(..3)]);
                published.add(lab, [names(prefix, first..first + 120), vec!["moves".into()]].concat(), 0);
                published.flood(lab, &format!("usual/{}", rng.u32(..500)));
                lab.run_for(ms(rng.i64(0..3_000)));
            }
            for pattern in ["*", "moves", "lasting/*", "lasting/1*", "brief/*", "usual/*"] {
                published.check(lab, pattern, &["moves", "lasting/*"]);
            }
        });
    }
}

#[test]
fn expired_topics_make_way_and_their_readers_are_still_told() {
    lab(1).run(|lab| {
        let mut published = Published::default();
        published.add(lab, names("brief", 0..127), 0);
        lab.run_for(Span::secs(15));
        published.add(lab, names("usual", 0..255), 0);
        published.flood(lab, "busy");
        lab.run_for(Span::secs(2));
        for pattern in ["usual/*", "usual/254", "brief/0", "brief/*"] {
            published.check(lab, pattern, &["usual/*"]);
        }
    });
}
