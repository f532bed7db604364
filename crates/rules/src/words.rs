//! Says a rule back in plain words. They are made from what was compiled, so they show a misreading.

use crate::engine::{Form, Key, Recurring, Requires, Role, Tightened};
use tidegate_base::{Address, Kind, Priority, Span};

use crate::{forms::Draft, pattern::Matcher};

pub(crate) fn time(span: Span) -> String {
    humantime::format_duration(span.to_duration()).to_string()
}

fn priority_name(priority: Priority) -> String {
    format!("{priority:?}").to_lowercase()
}

fn key_name(key: &Key) -> Option<&str> {
    match key {
        Key::Constant => None,
        Key::Field(field) => Some(field),
        Key::Sender => Some("sender"),
        Key::Target => Some("recipient"),
    }
}

impl Draft<'_> {
    pub(crate) fn plain_words(&self, is_stop: impl Fn(Kind) -> bool) -> String {
        let (message, after, ends) = (self.say(Role::Gated), self.say(Role::Starts), self.say(Role::Ends));
        let rule = match &self.form {
            Form::Terms(terms) => say_terms(&message, terms),
            Form::Recurring(Recurring { offset, every, open_for }) => {
                let offset = if *offset > Span::ZERO { time(*offset) } else { "right".into() };
                format!(
                    "{message} is delivered only in windows of {} that open every {}, the first {offset} after \
                     the latest {after}. Until {after} has been delivered, {message} waits.",
                    time(*open_for),
                    time(*every)
                )
            }
            Form::Requires(limits) => {
                let mut text = format!("{message} is delivered only if {after} was {}.", say_limits(limits));
                if limits.once {
                    text += &format!(" Each {after} permits one {message}.");
                }
                if !ends.is_empty() {
                    text += &format!(" {ends} cancels every earlier {after}.");
                }
                text
            }
            Form::Separation { at_least } => {
                format!("after {after}, {message} waits at least {}.", time(*at_least))
            }
            Form::Demand { within, otherwise } => {
                let is_endpoint = |to: &Address| matches!(to, Address::Endpoint(_));
                let is_raised = is_stop(otherwise.kind) && otherwise.to.iter().any(is_endpoint);
                let priority = match priority_name(otherwise.priority) {
                    own if !is_raised || otherwise.priority == Priority::Safety => format!("{own} priority"),
                    _ if otherwise.sets.is_empty() && otherwise.to.iter().all(is_endpoint) => {
                        "safety priority".into()
                    }
                    own => format!("{own} priority (safety for an endpoint)"),
                };
                format!(
                    "after {after}, {ends} must be delivered within {}. Otherwise {}, at {priority} with a \
                     deadline of {}.",
                    time(*within),
                    self.alarm_words,
                    time(otherwise.deadline)
                )
            }
            Form::Interlock { at_most, paired_by } => {
                let pair = key_name(paired_by).map_or(String::new(), |key| format!(" with the same {key}"));
                match at_most {
                    None => format!("{message} waits from {after} until {ends}{pair}."),
                    Some(places) => format!(
                        "{after} takes a place, and {ends}{pair} frees it. {message} waits while {places} \
                         {} taken.",
                        if *places == 1 { "is" } else { "are" }
                    ),
                }
            }
            Form::Atomic { within, ordered } => format!(
                "{} wait for each other. They are delivered to different actors within {}, {}all or none.",
                self.join(self.matchers.iter(), if *ordered { ", then " } else { " and " }),
                time(*within),
                if *ordered { "each finished before the next starts, " } else { "" }
            ),
        };
        let place = if self.shared { "Across all of" } else { "At each actor in" };
        let keys = match self.common_key() {
            Some(key) => key_name(key).map_or(String::new(), |key| format!(", for each {key} separately")),
            None => ", for each value of the bracketed fields separately".into(),
        };
        let order = if self.in_turn_order {
            " It goes in turn order: an older message, timer or alarm can open it."
        } else {
            ""
        };
        format!("{place} {}{keys}: {rule}{order}", self.scope)
    }

    /// What a message that this rule holds is waiting for.
    pub(crate) fn waits_for(&self) -> String {
        let (after, ends) = (self.say(Role::Starts), self.say(Role::Ends));
        match &self.form {
            Form::Terms(terms) => say_terms(&self.say(Role::Gated), terms).trim_end_matches('.').into(),
            Form::Demand { .. } => String::new(),
            Form::Recurring(_) => format!("a window counted from a recent {after}"),
            Form::Requires(limits) => {
                let unused = if limits.once { ", not yet used" } else { "" };
                let standing = if ends.is_empty() { ends } else { format!(", with no {ends} since") };
                format!("{after} {}{unused}{standing}", say_limits(limits))
            }
            Form::Separation { at_least } => format!("{} to pass since {after}", time(*at_least)),
            Form::Interlock { at_most: None, .. } => format!("{ends} after {after}"),
            Form::Interlock { .. } => format!("{ends} to free a place"),
            Form::Atomic { .. } => "the other members of its group".into(),
        }
    }

    fn common_key(&self) -> Option<&Key> {
        let first = &self.matchers[0].pattern.key;
        self.matchers.iter().all(|matcher| matcher.pattern.key == *first).then_some(first)
    }

    fn say(&self, role: Role) -> String {
        self.join(self.with_role(role), " or ")
    }

    fn join<'m>(&self, matchers: impl Iterator<Item = &'m Matcher<'m>>, separator: &str) -> String {
        let keys_differ = self.common_key().is_none();
        let say = |matcher: &Matcher<'_>| match key_name(&matcher.pattern.key) {
            Some(key) if keys_differ => format!("{} [{key}]", matcher.words),
            _ => matcher.words.clone(),
        };
        matchers.map(say).collect::<Vec<_>>().join(separator)
    }
}

fn say_terms(message: &str, terms: &Tightened) -> String {
    let parts = [
        terms.release.map(|span| format!("is delivered no sooner than {} after it was sent", time(span))),
        terms.deadline.map(|span| format!("is delivered within {} of being sent or not at all", time(span))),
        terms.priority.map(|priority| format!("has at least {} priority", priority_name(priority))),
    ];
    format!("{message} {}.", parts.into_iter().flatten().collect::<Vec<_>>().join(", and "))
}

fn say_limits(limits: &Requires) -> String {
    let delivered = match (limits.at_least, limits.within) {
        (Span::ZERO, None) => "delivered earlier".into(),
        (Span::ZERO, Some(most)) => format!("delivered at most {} earlier", time(most)),
        (least, None) => format!("delivered at least {} earlier", time(least)),
        (least, Some(most)) => format!("delivered between {} and {} earlier", time(least), time(most)),
    };
    match limits.sent_within {
        Some(most) => format!("{delivered} and sent at most {} earlier", time(most)),
        None => delivered,
    }
}
