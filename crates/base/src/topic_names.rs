//! The names of topics, and the patterns that readers and keys choose them by.

const NAME_BYTES_MAX: usize = 128;

/// Why a text cannot name a topic, or be a pattern.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum BadTopic {
    #[error("{0:?} cannot be a topic; use 1 to {NAME_BYTES_MAX} bytes of letters, digits and `-_./`")]
    Name(String),
    #[error(
        "{0:?} cannot be a pattern; use 1 to {NAME_BYTES_MAX} bytes of letters, digits and `-_./`, with `*` for any text"
    )]
    Pattern(String),
}

fn check(text: &str, signs: &str) -> Result<(), String> {
    let is_sound = (1..=NAME_BYTES_MAX).contains(&text.len())
        && text.chars().all(|it| it.is_alphanumeric() || signs.contains(it));
    if is_sound { Ok(()) } else { Err(text.chars().take(NAME_BYTES_MAX + 1).collect()) }
}

pub fn check_name(name: &str) -> Result<(), BadTopic> {
    check(name, "-_./").map_err(BadTopic::Name)
}

pub fn check_pattern(pattern: &str) -> Result<(), BadTopic> {
    check(pattern, "-_./*").map_err(BadTopic::Pattern)
}

/// `*` stands for any text. So if `name` is a pattern itself, `pattern` matches all that that one does.
pub fn matches(pattern: &str, name: &str) -> bool {
    let Some((first, others)) = pattern.split_once('*') else { return pattern == name };
    let (middle, last) = others.rsplit_once('*').unwrap_or(("", others));
    let between = name.strip_prefix(first).and_then(|rest| rest.strip_suffix(last));
    let mut parts = middle.split('*').filter(|part| !part.is_empty());
    between.and_then(|text| parts.try_fold(text, |text, part| Some(text.split_once(part)?.1))).is_some()
}

/// Whether some name matches both patterns.
pub fn overlap(one: &str, other: &str) -> bool {
    fn ends(pattern: &str) -> Option<(&str, &str)> {
        Some((pattern.split_once('*')?.0, pattern.rsplit_once('*')?.1))
    }
    match (ends(one), ends(other)) {
        (None, _) => matches(other, one),
        (_, None) => matches(one, other),
        // A name can have whatever either wants between its first star and its last.
        (Some(one), Some(other)) => {
            (one.0.starts_with(other.0) || other.0.starts_with(one.0))
                && (one.1.ends_with(other.1) || other.1.ends_with(one.1))
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn slowly(pattern: &[u8], name: &[u8]) -> bool {
        match pattern {
            [] => name.is_empty(),
            [b'*', rest @ ..] => (0..=name.len()).any(|at| slowly(rest, &name[at..])),
            [first, rest @ ..] => name.first() == Some(first) && slowly(rest, &name[1..]),
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn a_pattern_that_covers_another_matches_all_of_its_names(
            granted in "[ab*]{0,5}", asked in "[ab*]{0,4}", name in "[ab]{0,5}",
        ) {
            prop_assert_eq!(matches(&granted, &name), slowly(granted.as_bytes(), name.as_bytes()));
            prop_assert!(!matches(&granted, &asked) || !matches(&asked, &name) || matches(&granted, &name));
            prop_assert!(!matches(&granted, &name) || !matches(&asked, &name) || overlap(&granted, &asked));
        }
    }
}
