//! Edits the text of a cluster file, so that what `layout` prints is what its version's head says.

use std::sync::Arc;

use tidegate_proto::{Settings, Span};
use toml_edit::{DocumentMut, Item, Value, table, value};

use crate::Head;

/// `text` says what `old` does, and `new` has the same entries but for further nodes at its end. `paths` is the cluster
/// file whose names for the rules files it is to take. `None` if a text is not a cluster file.
pub(crate) fn rewrite(text: &Arc<str>, old: &Head, new: &Head, paths: Option<&str>) -> Option<Arc<str>> {
    if (old.facts(), old.mtu) == (new.facts(), new.mtu) && paths.is_none() {
        return Some(text.clone());
    }
    let mut file: DocumentMut = text.parse().ok()?;
    if let Some(paths) = paths {
        let mut other: DocumentMut = paths.parse().ok()?;
        for key in ["rules", "next_rules"] {
            file[key] = other.remove(key).unwrap_or_default();
        }
    }
    if old.mtu != new.mtu {
        file["mtu"] = value(new.mtu as i64);
    }
    for ((key, was), (_, is)) in values(&old.settings).into_iter().zip(values(&new.settings)) {
        if was.to_string() != is.to_string() {
            let settings = file.entry("settings").or_insert_with(table).as_table_like_mut()?;
            match is.as_str() {
                Some(UNSET) => settings.remove(key),
                _ => settings.insert(key, Item::Value(is)),
            };
        }
    }
    for (at, (was, is)) in old.nodes.iter().zip(&new.nodes).enumerate() {
        let entry = file.get_mut("node")?.get_mut(at)?.as_table_like_mut()?;
        if was.place() != is.place() {
            entry.insert("address", value(is.place()));
        }
        match (was.is_retired, is.is_retired) {
            (false, true) => _ = entry.insert("retired", value(true)),
            (true, false) => _ = entry.remove("retired"),
            _ => {}
        }
    }
    Some(file.to_string().into())
}

/// Stands for a setting that the file leaves out.
const UNSET: &str = "unset";

fn values(settings: &Settings) -> [(&'static str, Value); 11] {
    let Settings {
        drift_ppm,
        report_bound,
        settle_within,
        tick,
        takeover_delay,
        planning_workers,
        shard_memory,
        replace_after,
        keep_ids_for,
        keep_records_for,
        topic_bytes,
    } = *settings;
    let time = |span: Span| {
        let nanos = span.to_duration().as_nanos();
        let mut units = [("s", 1_000_000_000), ("ms", 1_000_000), ("us", 1_000)].into_iter();
        let (unit, size) = units.find(|&(_, size)| nanos.is_multiple_of(size)).unwrap_or(("ns", 1));
        Value::from(format!("{}{unit}", nanos / size))
    };
    [
        ("drift_ppm", i64::from(drift_ppm).into()),
        ("report_bound", time(report_bound)),
        ("settle_within", time(settle_within)),
        ("tick", time(tick)),
        ("takeover_delay", time(takeover_delay)),
        ("planning_workers", i64::from(planning_workers).into()),
        ("shard_memory_mib", ((shard_memory >> 20) as i64).into()),
        ("replace_after", time(replace_after)),
        ("keep_ids_for", keep_ids_for.map_or(UNSET.into(), time)),
        ("keep_records_for", time(keep_records_for)),
        ("topic_mib", ((topic_bytes >> 20) as i64).into()),
    ]
}
