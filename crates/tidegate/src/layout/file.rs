//! The cluster file.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use serde::Deserialize;
use tidegate_node::{layout::Texts, link::Digest};
use tidegate_proto::{Settings, Span};
use toml::{Spanned, de::DeTable};

use super::{Actors, DATA, Endpoints, KEYS, Layout, Members, Node, Placement, Plan, Retired, plan::Entry};
use crate::{
    FileError,
    file_error::{self, Source},
};

const VERSION: u32 = 1;

/// A cluster file, read and checked. Its paths are resolved against its own directory.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ClusterFile {
    /// The nodes and what lives on them.
    pub layout: Layout,
    /// The rules file, if there is one.
    pub rules: Option<PathBuf>,
    /// The rules file that is replacing it. Until then both are in force.
    pub next_rules: Option<PathBuf>,
    /// The nodes' key file.
    pub keys: PathBuf,
    /// Each node keeps its data in a directory of its own name under this one.
    pub data: PathBuf,
    text: Arc<str>,
}

impl ClusterFile {
    /// Reads a cluster file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        if let Some(seeds) = super::seeds_in(path) {
            let source = Source { name: seeds, text: "" };
            return Err(source.error(
                None,
                "this needs the cluster file, and not a node's address",
                "give the file's path",
            ));
        }
        let text = file_error::read(path, "make one with `init`, or name it with `--cluster`")?;
        let mut file = Self::parse(path, &text)?;
        // A pipe cannot be read again, and a terminal must not be.
        file.layout.source = std::path::absolute(path).ok().filter(|path| path.is_file());
        Ok(file)
    }

    /// Reads `text` as if it were the file at `path`.
    pub fn parse(path: impl AsRef<Path>, text: &str) -> Result<Self, FileError> {
        Self::parse_after(Plan::default(), path.as_ref(), text)
    }

    /// The file's entries follow those of `plan`.
    pub(crate) fn parse_after(mut plan: Plan, path: &Path, text: &str) -> Result<Self, FileError> {
        let source = Source { name: &path.to_string_lossy(), text };
        let file: File = toml::from_str(text).map_err(|why| syntax_error(source, &why))?;
        if file.version.is_some_and(|version| version != VERSION) {
            let fix =
                format!("this program reads version {VERSION}; use the one that the file was written for");
            return Err(source.error(locate(text, None, "version"), "the file's version is unknown", fix));
        }
        plan.settings = file.settings.resolve();
        plan.placement = file.placement;
        plan.name = file.name.unwrap_or(plan.name);
        plan.mtu = file.mtu.unwrap_or(plan.mtu);
        let mut entries: Vec<_> = tagged(file.node, Entry::Node)
            .chain(tagged(file.actors, Entry::Actors))
            .chain(tagged(file.set, Entry::Set))
            .chain(tagged(file.endpoint, Entry::Endpoints))
            .chain(tagged(file.retired, Entry::Retired))
            .collect();
        entries.sort_by_key(|(span, _)| span.start);
        let mut spans = vec![None; plan.entries.len()];
        for (span, entry) in entries {
            spans.push(Some(span));
            plan.push(entry);
        }
        let layout = plan.build().map_err(|why| {
            let entry = why.entry.and_then(|entry| spans[entry].clone());
            source.error(locate(text, entry.clone(), why.key).or(entry), why.problem, why.fix)
        })?;
        let beside = |name: PathBuf| path.parent().unwrap_or(path).join(name);
        Ok(Self {
            layout,
            rules: file.rules.map(beside),
            next_rules: file.next_rules.map(beside),
            keys: beside(file.keys.unwrap_or_else(|| KEYS.into())),
            data: beside(file.data.unwrap_or_else(|| DATA.into())),
            text: text.into(),
        })
    }

    pub(crate) fn rules_files(&self) -> impl Iterator<Item = Option<&PathBuf>> {
        [self.rules.as_ref()].into_iter().chain(self.next_rules.as_ref().map(Some))
    }

    /// For a caller that will not compile the rules, and must still tell a broken file from an edited one.
    #[cfg(feature = "cli")]
    pub(crate) fn parsed_texts(&self) -> Result<Texts, FileError> {
        let texts = self.texts()?;
        for (path, text) in self.rules_files().zip(&texts.rules) {
            let source = Source { name: &path.map(|it| it.to_string_lossy()).unwrap_or_default(), text };
            toml::from_str::<toml::Table>(text).map_err(|why| syntax_error(source, &why))?;
        }
        Ok(texts)
    }

    /// What it and its rules would be as a cluster's first version.
    #[cfg(feature = "cli")]
    pub(crate) fn draft(&self) -> Result<tidegate_node::layout::Version, FileError> {
        Ok(self.layout.draft(&self.parsed_texts()?))
    }

    /// Reads the rules files too. With none, the rules are empty.
    pub(crate) fn texts(&self) -> Result<Texts, FileError> {
        let read = |path: &PathBuf| {
            let text = file_error::read(path, "correct its name in the cluster file")?;
            // A copy that failed must not switch every rule off.
            if text.chars().all(|it| it.is_whitespace() || it == '\u{feff}') {
                let fix = "restore it; if there are to be no rules, say so in a comment in it";
                let source = Source { name: &path.to_string_lossy(), text: &text };
                return Err(source.error(None, "the rules file is empty", fix));
            }
            Ok(text.into())
        };
        let rules = self.rules_files().map(|path| path.map_or(Ok("".into()), read));
        Ok(texts_of(Some(self.text.clone()), rules.collect::<Result<_, _>>()?))
    }
}

pub(crate) fn texts_of(cluster: Option<Arc<str>>, rules: Vec<Arc<str>>) -> Texts {
    Texts { cluster, meanings: rules.iter().map(|text| digest_of_meaning(text)).collect(), rules }
}

fn digest_of_meaning(text: &str) -> Digest {
    Digest::of(&meaning_of(text, None).unwrap_or_else(|| text.into()))
}

/// All that a TOML file says but for one key, however it is laid out.
pub(crate) fn meaning_of(text: &str, without: Option<&str>) -> Option<String> {
    let mut file: serde_json::Map<_, _> = toml::from_str(text).ok()?;
    without.and_then(|key| file.remove(key));
    let mut file = serde_json::Value::Object(file);
    file.sort_all_objects();
    Some(file.to_string())
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct File {
    version: Option<u32>,
    name: Option<String>,
    rules: Option<PathBuf>,
    next_rules: Option<PathBuf>,
    keys: Option<PathBuf>,
    data: Option<PathBuf>,
    mtu: Option<usize>,
    placement: Placement,
    settings: FileSettings,
    node: Vec<Spanned<Node>>,
    actors: Vec<Spanned<Actors>>,
    set: Vec<Spanned<Members>>,
    endpoint: Vec<Spanned<Endpoints>>,
    retired: Vec<Spanned<Retired>>,
}

type Time = Option<humantime_serde::Serde<Duration>>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FileSettings {
    drift_ppm: Option<u32>,
    report_bound: Time,
    settle_within: Time,
    tick: Time,
    takeover_delay: Time,
    replace_after: Time,
    keep_ids_for: Time,
    keep_records_for: Time,
    topic_mib: Option<usize>,
    planning_workers: Option<u32>,
    shard_memory_mib: Option<usize>,
}

impl FileSettings {
    fn resolve(self) -> Settings {
        let mut settings = Settings::default();
        for (time, setting) in [
            (self.report_bound, &mut settings.report_bound),
            (self.settle_within, &mut settings.settle_within),
            (self.tick, &mut settings.tick),
            (self.takeover_delay, &mut settings.takeover_delay),
            (self.replace_after, &mut settings.replace_after),
            (self.keep_records_for, &mut settings.keep_records_for),
        ] {
            *setting = time.map_or(*setting, |time| Span::from(*time));
        }
        settings.keep_ids_for = self.keep_ids_for.map(|time| Span::from(*time));
        settings.drift_ppm = self.drift_ppm.unwrap_or(settings.drift_ppm);
        settings.planning_workers = self.planning_workers.unwrap_or(settings.planning_workers);
        for (mib, bytes) in
            [(self.shard_memory_mib, &mut settings.shard_memory), (self.topic_mib, &mut settings.topic_bytes)]
        {
            *bytes = mib.map_or(*bytes, |mib| mib.saturating_mul(1 << 20));
        }
        settings
    }
}

fn tagged<T>(entries: Vec<Spanned<T>>, tag: fn(T) -> Entry) -> impl Iterator<Item = (Range<usize>, Entry)> {
    entries.into_iter().map(move |entry| (entry.span(), tag(entry.into_inner())))
}

/// Where a key's value stands: in the entry that spans `entry`, or else among the settings.
fn locate(text: &str, entry: Option<Range<usize>>, key: &str) -> Option<Range<usize>> {
    let root = DeTable::parse(text).ok()?.into_inner();
    let value = match entry {
        None => root.get(key).or_else(|| root.get("settings")?.get_ref().get(key)),
        Some(span) => {
            let mut entries = root.values().filter_map(|value| value.get_ref().as_array()).flatten();
            entries.find(|entry| entry.span() == span)?.get_ref().get(key)
        }
    };
    value.map(Spanned::span)
}

fn syntax_error(source: Source<'_>, error: &toml::de::Error) -> FileError {
    const FIXES: [(&str, &str); 8] = [
        ("special space", "a word processor or a web page puts those in; retype the spaces of this line"),
        (
            "unknown field",
            "use one of those keys; any that is not part of an entry goes above the first `[...]` line",
        ),
        ("unknown variant", "use one of those values"),
        ("missing field", "add that key to this entry"),
        (
            "socket address",
            "write a host or an IP address and a port, such as \"edge-7:7100\", \"10.0.0.7:7100\" or \"[fd00::7]:7100\"",
        ),
        ("a duration", "write a number and a unit in quotes, such as \"5ms\""),
        (
            "expected a sequence",
            "write a list in square brackets; an entry starts with double ones, as `[[node]]`",
        ),
        ("duplicate key", "keep one; each entry starts with a `[[...]]` line of its own"),
    ];
    let problem = tidegate_rules::syntax_problem(source.text, error);
    let fix = FIXES.iter().find(|(sign, _)| problem.contains(sign)).map(|&(_, fix)| fix);
    let toml = "write TOML: text goes in straight double quotes; numbers, `true` and `false` go without";
    source.error(error.span(), problem, fix.unwrap_or(toml))
}
