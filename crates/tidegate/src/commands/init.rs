//! `init`: the files of a new cluster.

use std::{
    fs::{self, DirBuilder},
    io::Write,
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
};

use miette::{IntoDiagnostic, WrapErr, ensure};
use tidegate_node::link::NodeKeys;
use tidegate_proto::{Grant, Pool};

use super::say;
use crate::{App, ClusterFile, Deployment};

const HEAD: &str = "\
# Once the cluster has run, add nodes, actors and endpoints only at the end of this file.
version = 1
rules = \"rules.toml\"
keys = \"keys/cluster.key\"
data = \"data\"
";

/// DDS, and so ROS 2, takes ports from 7400 up. This leaves room below them for a hundred nodes.
const FIRST_PORT: u32 = 7100;

#[derive(Debug, clap::Args)]
pub struct Init {
    /// Where to put the files
    #[arg(default_value = ".")]
    directory: PathBuf,
    /// How many nodes to list, all on this machine
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(3..=10_000))]
    nodes: u32,
    /// The first UDP port. Each node takes three
    #[arg(long, default_value_t = FIRST_PORT, value_parser = clap::value_parser!(u32).range(1..=65_535))]
    port: u32,
}

impl Init {
    pub(super) fn run(self, app: &App) -> miette::Result<()> {
        ensure!(
            self.port + 3 * self.nodes <= 65_536,
            help = "use a lower --port",
            "the ports would pass 65535"
        );
        let (entries, rules) = app
            .starter_files()
            .map_or_else(|| (three_of_each(app), ""), |(entries, rules)| (entries.into(), rules));
        // Nodes refuse an empty file, which may have been cut short.
        let rules = if rules.trim().is_empty() { "# No synchronizers yet.\n" } else { rules };
        let text =
            format!("{HEAD}name = \"cluster-{:08x}\"\n{}\n{entries}", fastrand::u32(..), self.node_entries());
        let path = self.directory.join("cluster.toml");
        let file = ClusterFile::parse(&path, &text)?;
        Deployment::new(file.layout, app, rules)?;

        let (rules_path, operator_path) =
            (self.directory.join("rules.toml"), file.keys.with_file_name("operator.key"));
        for path in [&path, &file.keys, &operator_path] {
            let help = "give another directory; `init` replaces nothing";
            ensure!(path.symlink_metadata().is_err(), help = help, "{} already exists", path.display());
        }
        let keys = NodeKeys::generate();
        let write = || -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
            fs::create_dir_all(&self.directory)?;
            DirBuilder::new().recursive(true).mode(0o700).create(self.directory.join("keys"))?;
            let ignored = self.directory.join("keys/.gitignore");
            fs::OpenOptions::new().create(true).append(true).open(ignored)?.write_all(b"\n*.key\n")?;
            keys.save(&file.keys)?;
            keys.issue("operator", Grant::everything())?.save(&operator_path)?;
            // Rules may well have been written before the cluster.
            if !rules_path.exists() {
                fs::write(&rules_path, rules)?;
            }
            Ok(fs::write(&path, &text)?)
        };
        write()
            .map_err(std::io::Error::other)
            .into_diagnostic()
            .wrap_err_with(|| format!("cannot write to {}", self.directory.display()))?;
        say!("{}: the nodes and actors", path.display());
        say!("{}: the rules", rules_path.display());
        say!("{}: the nodes' secret key", file.keys.display());
        say!("{}: a client key that may do anything", operator_path.display());
        say!("Start the cluster with `up`.");
        Ok(())
    }

    fn node_entries(&self) -> String {
        let entry =
            |n| format!("\n[[node]]\nname = \"node-{n}\"\naddress = \"127.0.0.1:{}\"\n", self.port + 3 * n);
        (0..self.nodes).map(entry).collect()
    }
}

fn three_of_each(app: &App) -> String {
    let entries = app.catalogue().actors.iter().filter(|actor| actor.declarable).map(|actor| {
        let equipment =
            if actor.pool == Pool::Equipment { "equipment = true\nsets = [\"equipment\"]\n" } else { "" };
        format!("[[actors]]\ntype = \"{}\"\ncount = 3\n{equipment}", actor.name)
    });
    entries.collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn a_starter_with_no_rules_gets_a_file_that_says_so() {
        let folder = tempfile::tempdir().unwrap();
        let init = Init { directory: folder.path().into(), nodes: 3, port: FIRST_PORT };
        init.run(&App::new().starter("", "")).unwrap();
        assert!(fs::read_to_string(folder.path().join("rules.toml")).unwrap().starts_with('#'));
    }

    #[test]
    fn a_hundred_nodes_stay_below_the_ports_of_dds() {
        let words = Init::augment_args(Command::new("init")).get_matches_from(["init", "--nodes", "100"]);
        let Init { port, nodes, .. } = Init::from_arg_matches(&words).unwrap();
        assert!(port + 3 * nodes <= 7400);
    }
}
