//! What both rules files forbid stays forbidden through `apply` and a restart.

use std::fs;

use rustix::process::Signal;
use tidegate::{Client, prelude::*};

use super::{Crane, Note, Site, eventually, lift, locked};

fn rule(name: &str, scope: &str, body: &str) -> String {
    format!("[[synchronizer]]\nname = '{name}'\nscope = [{scope}]\n{body}\n")
}

#[track_caller]
fn deliver<M: Message>(client: &Client, crane: u32, message: &M)
where
    Crane: Handle<M>,
{
    let crane = client.directory().nth::<Crane>(crane).unwrap();
    let report = client.send(crane, message, Terms::normal(secs(30))).unwrap().blocking_outcome();
    assert!(report.is_delivered(), "{report:?}");
}

fn is_held(client: &Client, container: &str) -> bool {
    let crane = client.directory().nth::<Crane>(0).unwrap();
    !client.send(crane, &lift(container), Terms::normal(secs(1))).unwrap().blocking_settled().is_delivered()
}

pub(crate) fn a_separation_that_is_split_keeps_its_waits(site: &Site) {
    let pause = "separation = { message = 'lift', after = 'locked', key = 'container', at_least = '1h' }";
    fs::write(site.path("rules.toml"), rule("all", "'crane'", pause)).unwrap();
    let (nodes, client) = (site.nodes(), site.client("operator").unwrap());
    deliver(&client, 0, &locked("A"));
    fs::write(site.path("rules.toml"), rule("all", "'crane/1'", pause) + &rule("own", "'crane/0'", pause))
        .unwrap();
    site.run("apply").unwrap();
    deliver(&client, 0, &lift("B"));
    assert!(is_held(&client, "A"));

    drop(nodes);
    let _nodes = site.nodes();
    deliver(&client, 0, &lift("B"));
    assert!(is_held(&client, "A"));
}

pub(crate) fn an_outsider_frees_no_place_in_an_interlock_that_was_narrowed(site: &Site) {
    let lane = "interlock = { message = 'lift', after = 'locked', until = 'note', at_most = 2, \
                paired_by = '@anyone', shared = true, kept_by = 'crane/1' }";
    fs::write(site.path("rules.toml"), rule("lane", "'crane'", lane)).unwrap();
    let (_nodes, client) = (site.nodes(), site.client("operator").unwrap());
    deliver(&client, 0, &locked("A"));
    fs::write(site.path("rules.toml"), rule("lane", "'crane/0', 'crane/1'", lane)).unwrap();
    site.run("apply").unwrap();
    deliver(&client, 2, &locked("A"));
    deliver(&client, 2, &Note(1));
    deliver(&client, 1, &locked("A"));
    assert!(is_held(&client, "A"));
    deliver(&client, 1, &Note(1));
    deliver(&client, 0, &lift("A"));
}

pub(crate) fn a_node_that_missed_a_shared_rules_removal_and_return_starts_from_seeds_or_files(site: &Site) {
    let kept_by = |owner| {
        let keys = format!("message = 'lift', after = 'locked', shared = true, kept_by = '{owner}'");
        rule("lock", "'crane'", &format!("requires = {{ {keys} }}"))
    };
    fs::write(site.path("rules.toml"), kept_by("crane/0")).unwrap();
    let mut nodes = site.nodes();
    eventually(|| {
        site.run("status").is_ok_and(|it| it.contains("at version 1.") && !it.contains("has only"))
    });
    for (owner, options) in
        [("crane/1", format!(" -c tidegate://127.0.0.1:{}", site.port)), ("crane/2", String::new())]
    {
        nodes[2].ends_well_on(Signal::TERM);
        for rules in ["# None.".into(), kept_by(owner)] {
            fs::write(site.path("rules.toml"), rules).unwrap();
            site.run("apply").unwrap();
        }
        fs::write(site.path("rules.toml"), kept_by("crane")).unwrap();
        site.fails("apply", "would forget");
        fs::write(site.path("rules.toml"), kept_by(owner)).unwrap();
        nodes[2] = site.spawn(&format!("node node-2 --log error{options}"));
        nodes[2].says("is ready");
        eventually(|| {
            site.run("status").is_ok_and(|it| !it.contains("has only") && !it.contains("has yet to"))
        });
    }
}
