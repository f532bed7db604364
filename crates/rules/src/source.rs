//! The file as a tree of values that know their lines.

use std::collections::BTreeSet;

use tidegate_base::Span;
use toml::{
    Spanned,
    de::{DeTable, DeValue, ValueDeserializer},
};

use crate::Error;

/// No limit in a rule is longer, so that sums of them cannot overflow.
const SPAN_MAX: Span = Span::secs(365 * 24 * 3600);

pub(crate) struct Source<'a> {
    root: DeTable<'a>,
    newlines: Vec<usize>,
}

impl<'a> Source<'a> {
    pub(crate) fn parse(text: &'a str) -> Result<Self, Error> {
        let newlines: Vec<usize> = text.match_indices('\n').map(|(at, _)| at).collect();
        let root = DeTable::parse(text).map_err(|error| {
            let line = line_of(&newlines, error.span().map_or(0, |span| span.start));
            let fix =
                "the file is TOML: use plain spaces and line ends, and straight quotes as in within = \"150ms\"";
            Error::new(line, syntax_problem(text, &error), fix)
        })?;
        Ok(Self { root: root.into_inner(), newlines })
    }

    pub(crate) fn root(&self) -> Table<'_> {
        Table { entries: &self.root, newlines: &self.newlines, what: "the file", line: 1 }
    }
}

/// What is wrong with this TOML. The parser takes a space that is no plain one for text that lacks its quotes.
pub fn syntax_problem(text: &str, error: &toml::de::Error) -> String {
    // An empty span points at the character that follows it.
    let blamed = error
        .span()
        .and_then(|span| text.get(span.start..text.ceil_char_boundary(span.end.max(span.start + 1))));
    match blamed.unwrap_or_default().chars().find(|it| it.is_whitespace() && !it.is_ascii()) {
        Some(space) => {
            format!("this line has the special space U+{:04X}; type a plain one there", u32::from(space))
        }
        None => error.message().into(),
    }
}

fn line_of(newlines: &[usize], offset: usize) -> usize {
    newlines.partition_point(|&newline| newline < offset) + 1
}

#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    entries: &'a DeTable<'a>,
    newlines: &'a [usize],
    what: &'a str,
    pub line: usize,
}

impl<'a> Table<'a> {
    /// Rejects any other key, so that a misspelt limit is never ignored.
    pub(crate) fn allow(&self, keys: &[&[&str]]) -> Result<(), Error> {
        let keys = keys.concat();
        let Some(key) = self.entries.keys().find(|key| !keys.contains(&key.get_ref().as_ref())) else {
            return Ok(());
        };
        Err(Error::new(
            line_of(self.newlines, key.span().start),
            format!("`{}` is not a key of {}", key.get_ref(), self.what),
            suggest(key.get_ref(), keys),
        ))
    }

    pub(crate) fn get(&self, key: &'a str) -> Option<Value<'a>> {
        self.entries.get(key).map(|value| Value { value, newlines: self.newlines, key })
    }

    pub(crate) fn need(&self, key: &'a str, example: &str) -> Result<Value<'a>, Error> {
        let missing = || format!("{} lacks `{key}`", self.what);
        self.get(key).ok_or_else(|| self.error(missing(), format!("add it, as in {key} = {example}")))
    }

    /// Empty if the key is absent.
    pub(crate) fn items(&self, key: &'a str) -> Result<Vec<Value<'a>>, Error> {
        self.get(key).map_or(Ok(Vec::new()), Value::items)
    }

    pub(crate) fn span(&self, key: &'a str) -> Result<Option<Span>, Error> {
        self.get(key).map(Value::span).transpose()
    }

    pub(crate) fn flag(&self, key: &'a str) -> Result<bool, Error> {
        let Some(value) = self.get(key) else { return Ok(false) };
        value.value.get_ref().as_bool().ok_or_else(|| value.expected("true or false, without quotes"))
    }

    pub(crate) fn error(&self, problem: impl Into<String>, fix: impl Into<String>) -> Error {
        Error::new(self.line, problem, fix)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Value<'a> {
    value: &'a Spanned<DeValue<'a>>,
    newlines: &'a [usize],
    pub key: &'a str,
}

impl<'a> Value<'a> {
    pub(crate) fn line(self) -> usize {
        line_of(self.newlines, self.value.span().start)
    }

    pub(crate) fn error(self, problem: impl Into<String>, fix: impl Into<String>) -> Error {
        Error::new(self.line(), problem, fix)
    }

    fn expected(self, what: &str) -> Error {
        let found = self.value.get_ref().type_str();
        self.error(format!("`{}` cannot be this {found}", self.key), format!("write {what}"))
    }

    /// The items of a list, or else the value itself.
    pub(crate) fn items(self) -> Result<Vec<Self>, Error> {
        match self.value.get_ref().as_array() {
            Some(items) if items.is_empty() => Err(self.expected("at least one item in the list")),
            Some(items) => Ok(items.iter().map(|value| Self { value, ..self }).collect()),
            None => Ok(vec![self]),
        }
    }

    pub(crate) fn is_table(self) -> bool {
        self.value.get_ref().is_table()
    }

    pub(crate) fn table(self, what: &'a str) -> Result<Table<'a>, Error> {
        let entries = self.value.get_ref().as_table().ok_or_else(|| self.expected("a table"))?;
        Ok(Table { entries, newlines: self.newlines, what, line: self.line() })
    }

    pub(crate) fn decode<T: serde::de::DeserializeOwned>(self, what: &str) -> Result<T, Error> {
        T::deserialize(ValueDeserializer::from(self.value.clone())).map_err(|_| self.expected(what))
    }

    pub(crate) fn text(self) -> Result<&'a str, Error> {
        let text = self.value.get_ref().as_str().filter(|text| !text.is_empty());
        text.ok_or_else(|| self.expected("a name in quotes"))
    }

    /// Longer than zero.
    pub(crate) fn span(self) -> Result<Span, Error> {
        const EXAMPLE: &str = "a duration with its unit, in quotes, such as \"150ms\" or \"2s\"";
        let text = self.value.get_ref().as_str().ok_or_else(|| self.expected(EXAMPLE))?;
        let span = humantime::parse_duration(text).map(Span::from).map_err(|error| {
            self.error(format!("\"{text}\" is not a duration: {error}"), format!("write {EXAMPLE}"))
        })?;
        if span == Span::ZERO || span > SPAN_MAX {
            let problem = format!("`{}` cannot be {text}", self.key);
            return Err(self.error(problem, "write more than zero and at most 365 days, or leave it out"));
        }
        Ok(span)
    }
}

/// A fix for a name that is not among the known ones.
pub(crate) fn suggest<'a>(wrong: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    const LISTED_MAX: usize = 16;
    let known: BTreeSet<&str> = known.into_iter().collect();
    let distance = |name: &str| strsim::damerau_levenshtein(&wrong.to_lowercase(), &name.to_lowercase());
    match known.iter().min_by_key(|name| distance(name)) {
        None => "there are none to choose from, so remove it".into(),
        Some(name) if distance(name) <= 1 + name.len() / 5 || known.len() > LISTED_MAX => {
            format!("did you mean `{name}`?")
        }
        Some(_) => format!("write one of: {}", Vec::from_iter(known).join(", ")),
    }
}
