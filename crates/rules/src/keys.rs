//! Rejects a rule whose keys can never be equal, since it would hold nothing back, or everything.

use crate::engine::{Form, Key, Role, Senders};

use crate::{Error, KeyType, forms::Draft, pattern::Matcher};

pub(crate) fn check(rule: &Draft<'_>) -> Result<(), Error> {
    let keyed: Vec<_> =
        rule.matchers.iter().map(|matcher| Keyed::new(matcher, &matcher.pattern.key)).collect();
    can_meet(&keyed)?;
    let Form::Interlock { paired_by, .. } = &rule.form else { return Ok(()) };
    let triggers = rule.matchers.iter().filter(|matcher| matcher.role != Role::Gated);
    can_meet(&triggers.map(|matcher| Keyed::new(matcher, paired_by)).collect::<Vec<_>>())
}

/// A pattern, with the values that its key can have.
struct Keyed<'a> {
    matcher: &'a Matcher<'a>,
    key: &'a Key,
    /// Of a field.
    values: Option<KeyType>,
}

fn can_meet(all: &[Keyed<'_>]) -> Result<(), Error> {
    if let Some(keyed) = all.iter().find(|keyed| keyed.values == Some(KeyType::Unordered)) {
        let problem = format!("{} lists equal values in any order", keyed.words());
        return Err(keyed.matcher.error(problem, "use a `BTreeSet` there, or key by another field"));
    }
    for keyed in all {
        let never = |other: &Keyed<'_>, fix| {
            keyed.matcher.error(format!("{} can never equal {}", keyed.words(), other.words()), fix)
        };
        if let Some(other) = all.iter().find(|other| !keyed.is_like(other)) {
            return Err(never(
                other,
                "key every pattern by fields of one type, or else by `@sender` or `@target`",
            ));
        }
        for role in
            [Role::Gated, Role::Starts, Role::Ends].into_iter().filter(|&role| role != keyed.matcher.role)
        {
            let mut others = all.iter().filter(|other| other.matcher.role == role).peekable();
            if let Some(&first) = others.peek()
                && !others.any(|other| keyed.meets(other))
            {
                return Err(never(first, "change the key, or `from` or `to`"));
            }
        }
    }
    Ok(())
}

impl<'a> Keyed<'a> {
    fn new(matcher: &'a Matcher<'a>, key: &'a Key) -> Self {
        let values = if let Key::Field(field) = key { Some((matcher.kind.key_type)(field)) } else { None };
        Self { matcher, key, values }
    }

    fn is_like(&self, other: &Self) -> bool {
        use KeyType::{Text, Variants};
        matches!((&self.values, &other.values), (Some(Text | Variants(_)), Some(Text | Variants(_))))
            || self.values == other.values
    }

    /// For keys that are alike.
    fn meets(&self, other: &Self) -> bool {
        if let (Some(KeyType::Variants(ours)), Some(KeyType::Variants(theirs))) =
            (&self.values, &other.values)
        {
            return ours.iter().any(|name| theirs.contains(name));
        }
        self.addresses().zip(other.addresses()).is_none_or(|(ours, theirs)| ours.meet(&theirs))
    }

    /// Those that the key can name, if the file limits them.
    fn addresses(&self) -> Option<Senders> {
        match self.key {
            Key::Sender => self.matcher.pattern.from.clone(),
            Key::Target => {
                let actors: Vec<_> = self.matcher.to.actors.iter().copied().collect();
                // A type that is only ever spawned lists nobody.
                (!actors.is_empty()).then_some(Senders { clients: false, actors })
            }
            Key::Constant | Key::Field(_) => None,
        }
    }

    fn words(&self) -> String {
        let of = &self.matcher.words;
        let values = match &self.values {
            Some(KeyType::Text) => "text".into(),
            Some(KeyType::Variants(names)) => format!("one of {}", names.join(", ")),
            Some(KeyType::Other(words)) => words.clone(),
            Some(KeyType::Unordered) | None => "a hash set".into(),
        };
        match self.key {
            Key::Field(field) => format!("`{field}` of {of} ({values})"),
            Key::Sender => format!("the sender of {of}"),
            Key::Target | Key::Constant => format!("the recipient of {of}"),
        }
    }
}
