//! Disks from before a restore.

use std::{fs, process::Command};

use super::{Site, eventually, four_nodes, note};

pub(crate) fn copy(site: &Site, from: &str, to: &str) {
    _ = fs::remove_dir_all(site.path(to));
    assert!(
        Command::new("cp").arg("-a").args([from, to].map(|it| site.path(it))).status().unwrap().success()
    );
}

/// Whether every shard serves, and the only trouble is that of copied directories.
///
/// `release shards` also clears a false `shards_disagree`, so this must come before it.
pub(crate) fn doubts_only_copies(site: &Site) -> bool {
    let status = site.command("status --json").output().unwrap().stdout;
    let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
    let (Some(shards), Some(troubles)) = (status["shards"].as_array(), status["troubles"].as_array()) else {
        return false;
    };
    assert!(troubles.iter().all(|it| it["name"] != "shards_disagree"), "{troubles:?}");
    shards.iter().all(|it| it["trouble"].is_null())
        && !troubles.is_empty()
        && troubles.iter().all(|it| it["name"] == "shards_copied")
}

pub(crate) fn go_on_without_takes_each_node_whose_history_status_doubts(site: &Site) {
    site.append_fourth_node();
    drop(four_nodes(site));
    copy(site, "data", "backup");
    let nodes = four_nodes(site);
    site.run("drain node-0").unwrap();
    drop(nodes);
    copy(site, "data", "later");
    copy(site, "backup", "data");
    let nodes = four_nodes(site);
    note(&site.client("operator").unwrap(), 1);
    eventually(|| doubts_only_copies(site));
    site.run("release shards").unwrap();
    eventually(|| site.run("status").is_ok());
    drop(nodes);

    copy(site, "later/node-2", "data/node-2");
    copy(site, "later/node-3", "data/node-3");
    let _nodes = [0, 1, 2, 3].map(|number| site.node(number));
    // Node 3 names node 1, and the members name node 3.
    for name in ["node-1", "node-3"] {
        eventually(|| {
            let status = site.command("status --json").output().unwrap().stdout;
            let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
            let is_in_doubt = |shard: &serde_json::Value| {
                shard["trouble"].to_string().contains("in doubt")
                    && shard["waiting_for"].to_string().contains(name)
            };
            status["shards"].as_array().is_some_and(|shards| shards.iter().all(is_in_doubt))
        });
    }
    for number in 1..4 {
        let command = format!("go-on-without node-{number}");
        eventually(|| site.run(&command).unwrap_err().contains("nothing was changed"));
    }
    eventually(|| {
        _ = site.run("go-on-without node-3 --accept-loss --timeout 5");
        site.run("status").is_ok()
    });
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
}
