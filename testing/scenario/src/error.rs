//! Errors that point at a line of the file.

use std::{ops::Range, path::PathBuf};

use toml::de::{DeTable, DeValue};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read the scenario {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: std::io::Error },
    #[error("{file}:{line}: {problem}\n {line} | {text}")]
    Invalid { file: String, line: usize, text: String, problem: String },
}

impl Error {
    pub(crate) fn at(file: &str, source: &str, span: Option<Range<usize>>, problem: &str) -> Self {
        let offset = span.map_or(0, |span| span.start);
        let line = source.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let text = source.lines().nth(line).unwrap_or_default();
        let text = text.chars().filter(|c| !c.is_control()).take(160).collect();
        Self::Invalid { file: file.into(), line: line + 1, text, problem: problem.trim().into() }
    }
}

/// A value that parses but makes no sense. The text says what to write instead.
pub(crate) struct Problem {
    table: Option<(&'static str, usize)>,
    key: &'static str,
    pub(crate) text: String,
}

impl Problem {
    pub(crate) fn new(key: &'static str, text: impl Into<String>) -> Self {
        Self { table: None, key, text: text.into() }
    }

    /// `index` picks among the tables of an array.
    pub(crate) fn inside(self, table: &'static str, index: usize) -> Self {
        Self { table: Some((table, index)), ..self }
    }

    /// Where the key is, or its table if the key is missing.
    pub(crate) fn span(&self, source: &str) -> Option<Range<usize>> {
        let root = DeTable::parse(source).ok()?.into_inner();
        let Some((table, index)) = self.table else { return Some(root.get(self.key)?.span()) };
        let mut table = root.get(table)?;
        if let DeValue::Array(tables) = table.get_ref() {
            table = tables.get(index)?;
        }
        Some(table.get_ref().get(self.key).unwrap_or(table).span())
    }
}

pub(crate) fn require(holds: bool, key: &'static str, fix: impl AsRef<str>) -> Result<(), Problem> {
    if holds { Ok(()) } else { Err(Problem::new(key, format!("`{key}` {}", fix.as_ref()))) }
}

/// Refuses the first key that is given but not among `allowed`.
pub(crate) fn only_keys(given: &[(&'static str, bool)], allowed: &[&str], what: &str) -> Result<(), Problem> {
    given.iter().try_for_each(|&(key, is_given)| {
        require(!is_given || allowed.contains(&key), key, format!("means nothing for {what}; remove it"))
    })
}

pub(crate) fn needed<T>(value: Option<T>, key: &'static str, example: &str) -> Result<T, Problem> {
    value.ok_or_else(|| Problem::new(key, format!("`{key}` is missing; add it, such as {key} = {example}")))
}
