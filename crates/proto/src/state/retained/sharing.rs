//! Where the records of a topic go once its shard tells no more topics apart.
//!
//! They go to a *shared* topic, of which each of the program's retentions has one. Its name is that retention's pattern,
//! and after each `!` an earlier pattern, whose topics it never has. So the name says what may be in it, under any later
//! program too. A pattern with no `*` is its topic's own name, which is therefore never shared.

use std::sync::Arc;

use super::{Retained, Topic};
use crate::{
    Retention,
    topic_names::{matches, overlap},
};

/// So many topics of a shard are kept apart, beside those that the program names.
pub(super) const TOPICS_MAX: usize = 256;
/// The pattern of the cluster's own retention.
pub(super) const ANY_TOPIC: &str = "*";
/// Set in the key of a shared topic that began by taking over a gap. The rest is the number of the next record then.
const HEIR: u64 = 1 << 63;

fn is_shared(name: &str) -> bool {
    name.contains('*')
}

/// Whether the topic with this name may have records of one that matches the pattern.
fn may_have(name: &str, pattern: &str) -> bool {
    let mut parts = name.split('!');
    parts.next().is_some_and(|own| overlap(own, pattern)) && !parts.any(|earlier| matches(earlier, pattern))
}

/// Places the new topics of one batch of records.
pub(super) struct Sharing<'a> {
    patterns: &'a [String],
    /// The name for each of those, and then for all other topics. Each is made when it is first needed.
    names: Vec<Option<Arc<str>>>,
    /// No topic is empty, and none will be within the batch.
    is_full: bool,
}

impl<'a> Sharing<'a> {
    pub(super) fn new(patterns: &'a [String]) -> Self {
        Self { patterns, names: vec![None; patterns.len() + 1], is_full: false }
    }

    fn shared_name(&mut self, topic: &str) -> Arc<str> {
        let patterns = self.patterns;
        let at = patterns.iter().take_while(|pattern| !matches(pattern, topic)).count();
        let name = || {
            let own = patterns.get(at).map_or(ANY_TOPIC, String::as_str);
            let earlier = patterns[..at].iter().filter(|earlier| overlap(earlier, own));
            earlier.fold(own.to_owned(), |name, earlier| name + "!" + earlier).into()
        };
        self.names[at].get_or_insert_with(name).clone()
    }

    /// The name under which a new topic is kept, whose first record has this number. To make room, it forgets the topic
    /// that has been empty for longest and is not among those that `grow` in this batch.
    pub(super) fn place(
        &mut self,
        (retained, index): (&mut Retained, u64),
        (topic, number): (&str, u64),
        grows: impl Fn(&str) -> bool,
    ) -> Arc<str> {
        if self.is_full {
            return self.shared_name(topic);
        }
        let is_counted = |name: &str| !is_shared(name) && !self.patterns.iter().any(|it| it == name);
        let counted = || retained.topics.iter().filter(|(name, _)| is_counted(name));
        if !is_counted(topic) || counted().count() < TOPICS_MAX {
            return topic.into();
        }
        let empty = counted().filter(|(name, it)| it.is_empty() && !grows(name));
        let Some((name, dropped)) =
            empty.min_by_key(|(_, it)| it.dropped.next).map(|(name, it)| (name.clone(), it.dropped))
        else {
            self.is_full = true;
            return self.shared_name(topic);
        };
        retained.forget(index, name.clone(), dropped, (self.shared_name(&name), number | HEIR));
        topic.into()
    }
}

impl Retained {
    /// The number from which the topic with this name has never had a record that matches the pattern.
    pub(crate) fn reach(&self, name: &str, topic: &Topic, pattern: &str) -> u64 {
        if !may_have(name, pattern) {
            return 0;
        }
        // From its first record under its own name on, a topic has had none under another.
        match self.topics.get(pattern).filter(|_| is_shared(name) && !is_shared(pattern)) {
            Some(own) if own.key < topic.key & !HEIR => 0,
            Some(own) => own.key,
            None => u64::MAX,
        }
    }

    /// Of the topic with this name. One that an earlier program has shared gets the most that any of its topics may have.
    pub(crate) fn retention(name: &str, of_program: &[(String, Retention)], usual: Retention) -> Retention {
        if !is_shared(name) {
            return of_program.iter().find(|(pattern, _)| matches(pattern, name)).map_or(usual, |it| it.1);
        }
        let (own, mut most) = (name.split('!').next().unwrap_or(name), None::<Retention>);
        for (pattern, it) in
            of_program.iter().map(|(pattern, it)| (&**pattern, *it)).chain([(ANY_TOPIC, usual)])
        {
            if may_have(name, pattern) {
                let most = most.get_or_insert(it);
                *most = Retention { time: most.time.max(it.time), bytes: most.bytes.max(it.bytes) };
            }
            if matches(pattern, own) {
                break;
            }
        }
        most.unwrap_or(usual)
    }
}
