//! `backup` and `restore`, and the nodes, disks and clients that a restore leaves behind.

use std::{ops::Range, time::UNIX_EPOCH};

use tidegate::Attachment;

use super::{applying::status, failing::run_page, restoring::copy, retiring::four_nodes, *};

/// What `history` says of a restore.
const RESTORED: &str = "goes on from a copy";

/// Sends a note to `crane/0` from a new client, and gives all that the crane has.
#[track_caller]
fn notes_with(site: &Site, number: u32) -> Vec<u32> {
    note(&site.client("operator").unwrap(), number)
}

/// Leaves the nodes running, with note 1 in the file `backup`, and note 2 after it.
fn back_up(site: &Site) -> [Running; 3] {
    let nodes = site.nodes();
    notes_with(site, 1);
    assert!(site.run("backup backup").unwrap().contains("5 shards"));
    notes_with(site, 2);
    nodes
}

/// The start of a command for one restore on several machines.
fn restore_with_id() -> String {
    format!("restore backup --id {}", UNIX_EPOCH.elapsed().unwrap().as_secs())
}

fn start(site: &Site, numbers: Range<usize>) -> Vec<Running> {
    numbers.map(|number| site.node(number)).collect()
}

/// The node ends by itself, and from then on says why at each start, whether or not any other node runs.
#[track_caller]
fn assert_left_out(site: &Site, number: usize, node: &mut Running) {
    eventually(|| node.child.try_wait().unwrap().is_some_and(|it| !it.success()));
    site.fails(&format!("node node-{number}"), "restored from a backup");
}

/// Ends the holds of the restore and of the restart that it took.
fn release(site: &Site) {
    eventually(|| site.run("release machines").is_ok());
    site.run("release restart").unwrap();
}

fn hoist(client: &Client) -> Attachment {
    let hoist = client.attach(client.directory().endpoint("hoist/0").unwrap());
    hoist.blocking_attached().unwrap();
    hoist
}

/// Has `crane/0`, which has no trip, command its hoist.
fn command_lift(client: &Client, container: &str) {
    let (crane, terms) = (client.directory().nth::<Crane>(0).unwrap(), Terms::control(secs(1)));
    eventually(|| {
        _ = client.send(crane, &locked(container), terms).unwrap();
        client.send(crane, &lift(container), terms).unwrap().blocking_outcome().is_delivered()
    });
}

pub(crate) fn the_page_on_backups_runs_as_written(site: &Site) {
    let log = run_page(site, include_str!("../../../../docs/backups.md"));
    let history = log.split("+ tidegate history").nth(1).unwrap();
    assert!(
        history.contains(RESTORED) && history.contains("crane/0") && !history.contains("crane/1"),
        "{log}"
    );
}

pub(crate) fn a_restore_holds_machines_and_tells_readers_once(site: &Site) {
    let nodes = back_up(site);
    site.run("send crane/0 stop --priority safety --within 10s").unwrap();
    site.run("history --cursor cursor").unwrap();
    site.fails("restore backup", "stop every node first");
    drop(nodes);
    assert!(site.run("restore backup").unwrap().contains("before-restore-"));
    let _nodes = site.nodes();
    assert_eq!(notes_with(site, 3), [1, 3]);
    assert!(!site.path("data/node-0/former-layout.txt").exists(), "it was taken for the data of 0.6.0");
    let news = site.run("history --cursor cursor").unwrap();
    assert!(news.contains("GAP") && news.matches(RESTORED).count() == 5, "{news}");

    let client = site.client("operator").unwrap();
    let mut hoist = hoist(&client);
    command_lift(&client, "before");
    release(site);
    command_lift(&client, "after");
    let command = std::iter::repeat_with(|| hoist.blocking_next()).find_map(|signal| match signal.unwrap() {
        tidegate::Signal::Command(command) => Some(command),
        _ => None,
    });
    assert_eq!(command.unwrap().message(), Some(lift("after")));
}

pub(crate) fn a_client_that_runs_through_two_restores_gets_the_answers_of_each(site: &Site) {
    let (mut nodes, client) = (back_up(site), site.client("operator").unwrap());
    assert_eq!(note(&client, 3), [1, 2, 3]);
    for number in [4, 5] {
        drop(nodes);
        site.run("restore backup").unwrap();
        nodes = site.nodes();
        assert_eq!(note(&client, number), [1, number]);
    }
}

pub(crate) fn a_node_that_ran_through_a_restore_stops_and_empty_disks_catch_up(site: &Site) {
    let [first, second, mut old] = back_up(site);
    old.pause();
    drop((first, second));
    copy(site, "data/node-0", "old-0");
    site.fails("restore backup --node node-0", "--id");
    let restore = restore_with_id();
    site.run(&format!("{restore} --node node-0")).unwrap();
    let mut first = site.node(0);
    eventually(|| site.path("data/node-0/started").exists());
    site.run(&format!("{restore} --node node-1")).unwrap();
    let _second = site.node(1);
    old.signal(Signal::CONT);
    assert_left_out(site, 2, &mut old);

    fs::rename(site.path("data/node-2"), site.path("old-2")).unwrap();
    let _third = site.node(2);
    assert_eq!(notes_with(site, 3), [1, 3]);
    release(site);
    // A second disk may go bad only once the first has caught up.
    eventually(|| site.run("status").is_ok());
    drop(first);
    site.fails(&format!("{restore} --node node-0"), "later than");
    copy(site, "old-0", "data/node-0");
    first = site.node(0);
    assert_left_out(site, 0, &mut first);
    assert_eq!(notes_with(site, 4), [1, 3, 4]);

    // The backup is then only an old disk of the restored cluster.
    site.run(&format!("{restore} --node node-0")).unwrap();
    first = site.node(0);
    first.says("is ready");
    assert_eq!(notes_with(site, 5), [1, 3, 4, 5]);
}

/// With copies of directories this is mounts-7, tokens-4 and admitted-10.
pub(crate) fn one_of_a_pair_that_is_left_out_undoes_no_restore_though_the_third_starts_late(site: &Site) {
    site.append_fourth_node();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), file + "[settings]\nreplace_after = '1h'\n").unwrap();
    let [first, second, third, spare] = four_nodes(site);
    notes_with(site, 1);
    drop(third);
    eventually(|| status(site).contains("to stand in for node-2"));
    site.run("backup backup").unwrap();
    notes_with(site, 2);
    drop((first, second, spare));
    let restore = restore_with_id();
    site.run(&format!("{restore} --node node-0 --node node-2 --node node-3")).unwrap();
    let (_first, mut left_out) = (site.node(0), site.node(1));
    eventually(|| status(site).contains("restores_differ"));
    let client = site.client("operator").unwrap();
    let crane = client.directory().nth::<Crane>(0).unwrap();
    assert!(client.blocking_ask::<Notes, _, _>(crane, &Query, Terms::normal(secs(2))).is_err());
    let _late = start(site, 2..4);
    assert_left_out(site, 1, &mut left_out);
    site.run(&format!("{restore} --node node-1")).unwrap();
    let _second = site.node(1);
    assert_eq!(notes_with(site, 3), [1, 3]);
}

pub(crate) fn one_node_that_is_restored_alone_undoes_nothing(site: &Site) {
    let [first, second, third] = back_up(site);
    drop(third);
    let restore = restore_with_id() + " --node node-2";
    site.fails(&restore, "whole or not at all");
    [&first, &second].into_iter().for_each(Running::pause);
    site.run(&restore).unwrap();
    let lone = site.node(2);
    // This client hears the restored node first.
    let client = site.client("operator").unwrap();
    [&first, &second].into_iter().for_each(|node| node.signal(Signal::CONT));
    assert_eq!(note(&client, 3), [1, 2, 3]);
    eventually(|| status(site).contains("restores_differ"));
    drop(lone);
    fs::remove_dir_all(site.path("data/node-2")).unwrap();
    let _third = site.node(2);
    eventually(|| site.run("status").is_ok());
    assert_eq!(note(&client, 4), [1, 2, 3, 4]);
}

pub(crate) fn a_zone_that_is_left_out_stops_and_keeps_its_data(site: &Site) {
    let (port, _ports) = ports::reserve(9);
    (0..3).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, "zone = 'yard'\n"));
    let yard = "\n[[actors]]\ntype = 'planner'\ncount = 1\nzone = 'yard'\n";
    fs::write(site.path("cluster.toml"), fs::read_to_string(site.path("cluster.toml")).unwrap() + yard)
        .unwrap();
    let (mut quay, yard) = (start(site, 0..3), start(site, 3..6));
    notes_with(site, 1);
    site.run("backup backup").unwrap();
    notes_with(site, 2);
    drop(yard);
    quay.iter().for_each(Running::pause);
    let restore = restore_with_id();
    site.run(&format!("{restore} --node node-3 --node node-4 --node node-5")).unwrap();
    let yard = start(site, 3..6);
    quay.iter().for_each(|node| node.signal(Signal::CONT));
    quay.iter_mut().enumerate().for_each(|(number, node)| assert_left_out(site, number, node));
    drop(yard);
    site.fails("node node-0", "restored from a backup");

    // The restore is called off, and then made after all.
    (0..3)
        .for_each(|number| fs::remove_file(site.path(&format!("data/node-{number}/left-out.txt"))).unwrap());
    let quay = start(site, 0..3);
    assert_eq!(notes_with(site, 3), [1, 2, 3]);
    drop(quay);
    let _yard = start(site, 3..6);
    site.run(&format!("{restore} --node node-0 --node node-1 --node node-2")).unwrap();
    let _quay = start(site, 0..3);
    assert_eq!(notes_with(site, 4), [1, 4]);
}

pub(crate) fn a_disk_of_an_earlier_restore_has_no_say_after_an_older_backup_is_restored(site: &Site) {
    let nodes = back_up(site);
    site.run("backup newer").unwrap();
    drop(nodes);
    site.run("restore newer").unwrap();
    let nodes = site.nodes();
    assert_eq!(notes_with(site, 3), [1, 2, 3]);
    drop(nodes);
    copy(site, "data/node-0", "old-0");
    site.run("restore backup").unwrap();
    copy(site, "old-0", "data/node-0");
    // This client hears the old disk first.
    let (mut old, client) = (site.node(0), site.client("operator").unwrap());
    let _others = start(site, 1..3);
    assert_left_out(site, 0, &mut old);
    fs::remove_dir_all(site.path("data/node-0")).unwrap();
    let _first = site.node(0);
    assert_eq!(note(&client, 4), [1, 4]);
    hoist(&client);
}

pub(crate) fn a_damaged_foreign_or_too_new_backup_changes_nothing(site: &Site) {
    drop(back_up(site));
    let listing =
        || Command::new("find").arg(site.path("data")).args(["-printf", "%p %s\n"]).output().unwrap().stdout;
    let (whole, before) = (fs::read(site.path("backup")).unwrap(), listing());
    let frame = whole.splitn(2, |&it| it == b'\n').nth(1).unwrap();
    let plain = zstd::decode_all(frame).unwrap();
    for name in ["cluster", "operator"] {
        let key = fs::read_to_string(site.path(&format!("keys/{name}.key"))).unwrap();
        let secret = key.split('"').find(|it| it.len() == 64).unwrap();
        assert!(!hex::encode(&plain).contains(secret) && !String::from_utf8_lossy(&plain).contains(secret));
    }
    let places = (0..whole.len()).step_by(whole.len() / 8).chain([whole.len() - 1]);
    let flipped = |at: usize| [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat();
    let longer = [&whole[..], b"more"].concat();
    for bytes in places.flat_map(|at| [whole[..at].to_vec(), flipped(at)]).chain([longer]) {
        fs::write(site.path("bad"), bytes).unwrap();
        site.fails("backup --verify bad", "cannot use bad");
        site.fails("restore bad", "cannot use bad");
    }
    for line in ["tidegate backup 3, state 9\n", "tidegate backup 1, state 999\n"] {
        fs::write(site.path("bad"), [line.as_bytes(), frame].concat()).unwrap();
        site.fails("restore bad", "from a later release");
    }
    site.fails("restore cluster.toml", "not a file that `backup` wrote");
    site.fails("backup cluster.toml", "replaces no file");
    fs::write(site.path("notes.partial"), "somebody's notes").unwrap();
    site.fails("backup notes", "notes.partial is in the way");
    assert_eq!(fs::read(site.path("notes.partial")).unwrap(), b"somebody's notes");
    let other = Site::new();
    drop(back_up(&other));
    site.fails(&format!("restore {}", other.path("backup").display()), "another cluster");
    site.fails(&(restore_with_id() + " --node node-0 --data data/node-1"), "holds the data of");
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(
        site.path("other.toml"),
        file.replace("count = 3", "count = 4").replace("count = 2", "count = 1"),
    )
    .unwrap();
    site.fails("restore backup -c other.toml", "nothing was restored");
    assert_eq!(listing(), before);
    let _nodes = site.nodes();
    assert_eq!(notes_with(site, 3), [1, 2, 3]);
    assert!(!site.run("history").unwrap().contains(RESTORED));
}

pub(crate) fn a_restore_that_was_interrupted_bars_starts_and_loses_no_old_data(site: &Site) {
    drop(back_up(site));
    // As a restore leaves a directory if it is killed while it moves the old data.
    fs::write(site.path("data/node-0/restore.unfinished"), "").unwrap();
    fs::create_dir(site.path("data/node-0/restore.old")).unwrap();
    fs::rename(site.path("data/node-0/equipment"), site.path("data/node-0/restore.old/equipment")).unwrap();
    site.fails("node node-0", "run `restore` again");
    let restore = restore_with_id();
    site.run(&restore).unwrap();
    let nodes = site.nodes();
    assert_eq!(notes_with(site, 3), [1, 3]);
    drop(nodes);

    let id = restore.rsplit(' ').next().unwrap();
    for number in 0..3 {
        fs::rename(site.path(&format!("data/node-{number}")), site.path(&format!("undone-{number}")))
            .unwrap();
        let old = site.path(&format!("undone-{number}/before-restore-{id}"));
        fs::rename(old, site.path(&format!("data/node-{number}"))).unwrap();
    }
    let _nodes = site.nodes();
    assert_eq!(notes_with(site, 4), [1, 2, 4]);
}

pub(crate) fn a_second_try_says_where_the_first_put_the_old_data(site: &Site) {
    drop(back_up(site));
    let restore = restore_with_id();
    // As far as a restore of all has come if it is killed after its first node.
    site.run(&format!("{restore} --node node-0")).unwrap();
    let said = site.run("restore backup").unwrap();
    let earlier = Vec::from_iter(said.lines().filter(|it| it.contains("an earlier restore")));
    let old = format!("node-0/before-restore-{}.", restore.rsplit(' ').next().unwrap());
    assert!(matches!(earlier[..], [line] if line.ends_with(&old)), "{said}");
}

pub(crate) fn a_backup_is_restored_on_other_machines_while_its_cluster_goes_on(site: &Site) {
    let (_nodes, other) = (back_up(site), Site::new());
    let [ours, theirs] = [site, &other].map(|it| fs::read_to_string(it.path("cluster.toml")).unwrap());
    let [name, other_name] = [&ours, &theirs].map(|it| it.lines().find(|it| it.starts_with("name")).unwrap());
    fs::write(other.path("cluster.toml"), theirs.replace(other_name, name)).unwrap();
    let restore = format!("restore {}", site.path("backup").display());
    other.fails(&restore, "another cluster than that of");
    for key in ["keys/cluster.key", "keys/operator.key"] {
        fs::copy(site.path(key), other.path(key)).unwrap();
    }
    other.run(&restore).unwrap();
    let _others = other.nodes();
    assert_eq!(notes_with(&other, 3), [1, 3]);
    other.run("backup second").unwrap();
    assert_eq!(notes_with(site, 4), [1, 2, 4]);
    site.run("status").unwrap();
}

/// With copies that are made node by node, changed seats make a shard wait: seats-3.
pub(crate) fn a_restore_keeps_moved_seats_and_the_newer_layout_and_revives_no_key(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("key issue visitor --target crane").unwrap();
    site.run("drain node-0").unwrap();
    note(&site.client("visitor").unwrap(), 1);
    site.fails("backup backup --key keys/visitor.key", "operator's key");
    site.run("backup backup").unwrap();
    let keys = fs::read(site.path("keys/cluster.key")).unwrap();
    site.run("key revoke visitor").unwrap();
    drop(nodes);
    fs::write(site.path("keys/cluster.key"), keys).unwrap();
    fs::remove_dir_all(site.path("data")).unwrap();
    site.run("restore backup").unwrap();
    let _nodes = start(site, 0..4);
    assert_eq!(notes_with(site, 2), [1, 2]);
    assert!(site.client("visitor").is_err_and(|why| why.to_string().contains("revoked")));
}

pub(crate) fn a_backup_that_lacks_a_shard_leaves_the_last_one_as_it_was(site: &Site) {
    let [_first, second, third] = back_up(site);
    let last = fs::read(site.path("backup")).unwrap();
    drop((second, third));
    site.fails("backup next --timeout 0", "no backup was taken");
    assert_eq!(fs::read(site.path("backup")).unwrap(), last);
    assert!(!site.path("next").exists() && !site.path("next.partial").exists());
}

pub(crate) fn a_backup_is_restored_after_a_node_and_actors_were_added(site: &Site) {
    let nodes = back_up(site);
    site.append_fourth_node();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), file + "[[actors]]\ntype = 'planner'\ncount = 4\n").unwrap();
    stop_with_change(site, nodes);
    let nodes = four_nodes(site);
    assert_eq!(notes_with(site, 3), [1, 2, 3]);
    drop(nodes);
    let said = site.run("restore backup").unwrap();
    assert!(said.contains("node-3 is restored") && said.contains("added since the backup"), "{said}");
    let _nodes = start(site, 0..4);
    assert_eq!(notes_with(site, 4), [1, 4]);
    follow_advice_until_healthy(site);
}

pub(crate) fn a_backup_is_restored_after_one_of_its_nodes_was_retired(site: &Site) {
    site.append_fourth_node();
    let mut nodes = Vec::from(four_nodes(site));
    notes_with(site, 1);
    site.run("backup backup").unwrap();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(
        site.path("cluster.toml"),
        file.replace("name = \"node-0\"\n", "name = \"node-0\"\nretired = true\n"),
    )
    .unwrap();
    site.run("apply").unwrap();
    notes_with(site, 2);
    nodes.clear();
    assert!(site.run("restore backup").unwrap().contains("now retired: node-0"));
    let _nodes = start(site, 1..4);
    follow_advice_until_healthy(site);
    assert_eq!(notes_with(site, 3), [1, 3]);
}

fn follow_advice_until_healthy(site: &Site) {
    eventually(|| {
        let status = status(site);
        let is_order = |it: &&str| it.starts_with("go-on-without node-");
        if let Some(order) = status.split('`').map(|it| it.trim_start_matches("tidegate ")).find(is_order) {
            _ = site.run(&format!("{order} --timeout 5"));
        }
        ["machines", "restart", "shards"]
            .into_iter()
            .for_each(|it| _ = site.run(&format!("release {it} --timeout 1")));
        site.run("status").is_ok()
    });
}

/// The hosts with these digits lose their data and their files in `layouts/`.
fn forget(site: &Site, numbers: &str) {
    let line = format!("rm -r data/node-[{numbers}] keys/layouts/*/node-[{numbers}].*");
    assert!(Command::new("sh").args(["-c", &line]).current_dir(site.path("")).status().unwrap().success());
}

fn parked(site: &Site) -> Vec<String> {
    let listed = site.run("actors").unwrap_or_default();
    let rows = listed.lines().filter(|row| row.contains("parked"));
    rows.map(|row| row.split(' ').next().unwrap().into()).collect()
}

pub(crate) fn a_restore_unparks_no_machine_while_any_node_has_its_note(site: &Site) {
    let nodes = back_up(site);
    let notes =
        || [0, 1, 2].map(|it| fs::read_to_string(site.path(&format!("data/node-{it}/parked.txt"))).ok());
    let all_note = |count| notes().iter().all(|it| it.as_ref().is_some_and(|it| it.lines().count() == count));
    site.run("park crane/0 crane/1").unwrap();
    eventually(|| all_note(2));
    site.run("unpark crane/1").unwrap();
    eventually(|| all_note(1));
    drop(nodes);

    // Only `layouts/` is left, and only that of a node which does not lead the crane.
    fs::remove_dir_all(site.path("data/node-2")).unwrap();
    forget(site, "01");
    let said = site.run("restore backup").unwrap();
    assert!(said.contains("stay parked: crane/0.") && said.contains("for node-0, node-1."), "{said}");
    let nodes = site.nodes();
    eventually(|| parked(site) == ["crane/0"]);
    site.run("unpark crane/0").unwrap();
    eventually(|| all_note(0));
    drop(nodes);

    let said = site.run("restore backup").unwrap();
    assert!(!said.contains("parked"), "{said}");
    let _nodes = site.nodes();
    notes_with(site, 3);
    assert!(parked(site).is_empty());
}

pub(crate) fn a_backup_replaces_no_file_and_writes_to_none_that_it_finds(site: &Site) {
    let _nodes = back_up(site);
    let first = fs::read(site.path("backup")).unwrap();
    site.fails("backup backup", "replaces no file");
    site.fails("backup other.partial", "only unfinished backups");
    std::os::unix::fs::symlink("backup", site.path("linked.partial")).unwrap();
    site.fails("backup linked", "is in the way");
    fs::hard_link(site.path("backup"), site.path("second.partial")).unwrap();
    site.run("backup second").unwrap();
    assert_eq!(fs::read(site.path("backup")).unwrap(), first);

    let mut planted =
        fs::File::options().create_new(true).read(true).write(true).open(site.path("third.partial")).unwrap();
    planted.set_permissions(PermissionsExt::from_mode(0o666)).unwrap();
    site.run("backup third").unwrap();
    assert_eq!(fs::metadata(site.path("third")).unwrap().permissions().mode() & 0o077, 0);
    assert_eq!(std::io::copy(&mut planted, &mut std::io::sink()).unwrap(), 0);
}

pub(crate) fn a_backup_keeps_out_the_secrets_that_were_rotated_out_before_it(site: &Site) {
    let (nodes, key_file) = (site.nodes(), site.path("keys/cluster.key"));
    let first = fs::read(&key_file).unwrap();
    drop(nodes);
    let mut keys = tidegate::NodeKeys::load(&key_file).unwrap();
    keys.secrets.push(keys.secrets[0].successor());
    for kept in [0..2, 1..2] {
        tidegate::NodeKeys { secrets: keys.secrets[kept].into(), ..keys.clone() }.save(&key_file).unwrap();
        drop(site.nodes());
    }
    let (newest, mut nodes) = (fs::read(&key_file).unwrap(), site.nodes());
    // The second is of a cluster that knows of the rotation only from the first.
    for name in ["first", "second"] {
        site.run(&format!("backup {name} --key keys/cluster.key")).unwrap();
        drop(nodes);
        ["data", "keys/layouts"].into_iter().for_each(|it| fs::remove_dir_all(site.path(it)).unwrap());
        fs::write(&key_file, &first).unwrap();
        site.fails(&format!("restore {name}"), "rotated out before the backup");
        fs::write(&key_file, &newest).unwrap();
        site.run(&format!("restore {name}")).unwrap();
        fs::write(&key_file, &first).unwrap();
        site.fails("node node-0", "rotated out");
        fs::write(&key_file, &newest).unwrap();
        nodes = site.nodes();
    }
}

pub(crate) fn copied_directories_are_in_doubt_until_an_order_and_a_restore_is_not(site: &Site) {
    drop(back_up(site));
    copy(site, "data", "copies");
    site.run("restore backup").unwrap();
    let nodes = site.nodes();
    release(site);
    eventually(|| site.run("status").is_ok());
    drop(nodes);

    copy(site, "copies", "data");
    let _nodes = site.nodes();
    release(site);
    eventually(|| status(site).contains("gone on from a copied directory"));
    assert!(site.run("status").is_err());
    site.run("release shards").unwrap();
    eventually(|| site.run("status").is_ok());
}

pub(crate) fn a_restore_changes_nothing_if_a_part_of_the_data_is_elsewhere(site: &Site) {
    drop(back_up(site));
    fs::rename(site.path("data/node-1/planning"), site.path("volume")).unwrap();
    std::os::unix::fs::symlink(site.path("volume"), site.path("data/node-1/planning")).unwrap();
    site.fails("restore backup", "a link or a volume");
    let _nodes = site.nodes();
    assert_eq!(notes_with(site, 3), [1, 2, 3]);
}

/// Another site with this one's name and keys, at its own addresses.
fn trial_site(site: &Site) -> Site {
    let other = Site::new();
    let [ours, theirs] = [site, &other].map(|it| fs::read_to_string(it.path("cluster.toml")).unwrap());
    let [name, other_name] = [&ours, &theirs].map(|it| it.lines().find(|it| it.starts_with("name")).unwrap());
    fs::write(other.path("cluster.toml"), theirs.replace(other_name, name)).unwrap();
    for key in ["keys/cluster.key", "keys/operator.key"] {
        fs::copy(site.path(key), other.path(key)).unwrap();
    }
    other
}

pub(crate) fn a_trial_with_too_few_nodes_to_vote_has_none_of_its_originals_addresses(site: &Site) {
    let (_nodes, trial) = (back_up(site), trial_site(site));
    trial.run(&format!("restore {}", site.path("backup").display())).unwrap();
    let _lone = trial.node(0);
    eventually(|| trial.run("layout --key keys/cluster.key").is_ok());
    let printed = trial.run("layout --key keys/cluster.key").unwrap();
    let lists = |it: &Site| [0, 3, 6].map(|node| printed.contains(&format!(":{}\"", it.port + node)));
    assert_eq!([lists(&trial), lists(site)], [[true; 3], [false; 3]], "{printed}");
}

pub(crate) fn a_backup_is_restored_at_addresses_that_its_cluster_has_left(site: &Site) {
    let (mut nodes, first) =
        (Vec::from(site.nodes()), fs::read_to_string(site.path("cluster.toml")).unwrap());
    notes_with(site, 1);
    for number in 0..3 {
        drop(nodes.remove(0));
        let [old, new] = ["1", "2"].map(|host| format!("127.0.0.{host}:{}", site.port + 3 * number as u16));
        let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
        fs::write(site.path("cluster.toml"), file.replace(&old, &new)).unwrap();
        eventually(|| site.run("apply").is_ok());
        nodes.push(site.node(number));
        eventually(|| site.run("status").is_ok());
    }
    site.run("backup backup").unwrap();
    nodes.clear();
    ["data", "keys/layouts"].into_iter().for_each(|it| fs::remove_dir_all(site.path(it)).unwrap());
    fs::write(site.path("cluster.toml"), first).unwrap();
    assert!(site.run("restore backup").unwrap().contains("other addresses"));
    let _nodes = site.nodes();
    assert_eq!(notes_with(site, 2), [1, 2]);
}

fn apply_limit(site: &Site, time: &str) {
    site.run("layout --rules").unwrap();
    fs::write(site.path("rules.toml"), terminal::RULES.replace("150ms", time)).unwrap();
    eventually(|| site.run("apply").is_ok());
}

pub(crate) fn a_node_that_returns_late_undoes_no_change_since_the_restore(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("backup backup").unwrap();
    ["151ms", "152ms", "153ms"].into_iter().for_each(|time| apply_limit(site, time));
    drop(nodes);
    forget(site, "012");
    fs::write(site.path("rules.toml"), terminal::RULES).unwrap();
    let restore = restore_with_id();
    site.run(&format!("{restore} --node node-0 --node node-1 --node node-2")).unwrap();
    let _nodes = start(site, 0..3);
    apply_limit(site, "154ms");
    site.run(&format!("{restore} --node node-3")).unwrap();
    let mut late = site.node(3);
    late.says("is ready");
    eventually(|| status(site).contains("4 of 4 nodes") && !status(site).contains("has only version"));
    assert!(site.run("layout --rules").unwrap().contains("154ms"));
}

pub(crate) fn a_late_host_is_restored_although_it_has_kept_actors_that_the_restored_cluster_has_replaced(
    site: &Site,
) {
    let add = |entry: &str| {
        site.run("layout --rules").unwrap();
        fs::write(
            site.path("cluster.toml"),
            site.run("layout").unwrap() + "\n[[actors]]\ncount = 1\n" + entry,
        )
        .unwrap();
        site.run("apply").unwrap();
    };
    site.append_fourth_node();
    let (nodes, first) = (four_nodes(site), fs::read_to_string(site.path("cluster.toml")).unwrap());
    site.run("backup backup").unwrap();
    add("type = 'planner'\nnode = 'node-0'\n");
    drop(nodes);
    forget(site, "012");
    fs::write(site.path("cluster.toml"), first).unwrap();
    let restore = restore_with_id();
    site.run(&format!("{restore} --node node-0 --node node-1 --node node-2")).unwrap();
    let nodes = site.nodes();
    add("type = 'planner'\nnode = 'node-1'\n");

    // While none of them runs, the file may just as well be a mistake.
    drop(nodes);
    let late = format!("{restore} --node node-3");
    site.fails(&late, "otherwise than the newer layout that this host has kept");
    let nodes = site.nodes();
    eventually(|| site.run(&late).is_ok());
    drop(nodes);
    let _nodes = [3, 0, 1, 2].map(|number| site.node(number));
    eventually(|| status(site).contains("4 of 4 nodes") && !status(site).contains("has only version"));
}

pub(crate) fn restored_nodes_from_both_sides_of_a_full_stop_come_together_with_no_further_restart(
    site: &Site,
) {
    let nodes = back_up(site);
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), file + "\n[settings]\ntick = '5ms'\n").unwrap();
    applying::stop_with_change(site, nodes);
    forget(site, "01");
    site.run("restore backup").unwrap();
    let _behind = start(site, 0..2);
    eventually(|| (0..2).all(|it| site.path(&format!("data/node-{it}/started")).exists()));
    let _ahead = site.node(2);
    eventually(|| site.run("release restart").is_ok());
    assert_eq!(notes_with(site, 3), [1, 3]);
}

pub(crate) fn a_restore_keeps_the_rules_that_the_survivor_of_an_accepted_loss_had_missed(site: &Site) {
    let mut nodes = site.nodes();
    site.run("key revoke nobody --key keys/operator.key --timeout 30").unwrap();
    applying::await_version(site, 2);
    nodes[0].ends_well_on(Signal::TERM);
    apply_limit(site, "151ms");
    site.run("backup backup").unwrap();
    drop(nodes);
    forget(site, "12");
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("rules.toml"), terminal::RULES).unwrap();
    fs::write(site.path("lost.toml"), applying::retiring(1)(applying::retiring(2)(file))).unwrap();
    let survivor = site.node(0);
    eventually(|| site.run("apply lost.toml --accept-loss --key keys/cluster.key").is_ok());
    drop(survivor);
    site.run("restore backup").unwrap();
    assert!(site.run("layout --rules --data data/node-0").unwrap().contains("151ms"));
}

pub(crate) fn a_spare_from_a_trial_takes_the_layout_of_the_cluster_that_it_joins(site: &Site) {
    let (mut nodes, trial) = (Vec::from(back_up(site)), trial_site(site));
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(trial.path("cluster.toml"), file.replace("127.0.0.1:", "127.0.0.2:")).unwrap();
    trial.run(&format!("restore {}", site.path("backup").display())).unwrap();
    let tried = start(&trial, 0..3);
    ["151ms", "152ms"].into_iter().for_each(|time| apply_limit(&trial, time));
    drop(tried);
    fs::remove_dir_all(trial.path("data")).unwrap();
    fs::write(trial.path("cluster.toml"), file).unwrap();
    let has_own_layout = |at: &Site, node: usize| {
        at.run(&format!("layout --rules --data data/node-{node}")).is_ok_and(|it| it.contains("150ms"))
    };

    nodes.pop();
    nodes.push(trial.node(2));
    eventually(|| has_own_layout(&trial, 2) && status(site).contains("3 of 3 nodes"));
    nodes[2].says("is ready");

    // This one hears nobody until it runs.
    nodes.remove(1);
    nodes.iter().for_each(Running::pause);
    let mut spare = trial.node(1);
    eventually(|| trial.path("data/node-1/restore.txt").exists());
    nodes.iter().for_each(|node| node.signal(Signal::CONT));
    eventually(|| spare.child.try_wait().unwrap().is_some());
    spare = trial.node(1);
    spare.says("is ready");
    eventually(|| has_own_layout(&trial, 1));
    assert!(has_own_layout(site, 0));
}

pub(crate) fn a_trial_on_retired_hosts_stops_no_node_in_service(site: &Site) {
    let (old, trial) = (back_up(site), trial_site(site));
    fs::copy(site.path("cluster.toml"), trial.path("cluster.toml")).unwrap();
    let (port, _ports) = ports::reserve(9);
    (0..3).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, ""));
    site.run("apply").unwrap();
    let mut new = start(site, 3..6);
    for number in 0..3 {
        eventually(|| site.run("status").is_ok());
        let (file, name) = (site.run("layout").unwrap(), format!("name = \"node-{number}\"\n"));
        fs::write(site.path("cluster.toml"), file.replace(&name, &format!("{name}retired = true\n")))
            .unwrap();
        site.run("apply").unwrap();
    }
    drop(old);
    trial.run(&format!("restore {}", site.path("backup").display())).unwrap();
    let _trial = start(&trial, 0..3);
    eventually(|| (0..3).all(|it| trial.path(&format!("data/node-{it}/started")).exists()));
    // A node that starts calls every other.
    drop(new.remove(0));
    new.push(site.node(3));
    thread::sleep(secs(3));
    assert!(new.iter_mut().all(|it| it.child.try_wait().unwrap().is_none()));
    assert_eq!(notes_with(site, 4), [1, 2, 4]);
}

pub(crate) fn a_node_that_the_restored_layout_lacks_stops_too(site: &Site) {
    let (nodes, first) = (back_up(site), fs::read(site.path("cluster.toml")).unwrap());
    site.append_fourth_node();
    site.run("apply").unwrap();
    let mut added = site.node(3);
    site.run("move crane/0 --to node-3").unwrap();
    added.pause();
    drop(nodes);
    forget(site, "012");
    fs::write(site.path("cluster.toml"), first).unwrap();
    site.run("restore backup").unwrap();
    let _nodes = site.nodes();
    added.signal(Signal::CONT);
    eventually(|| added.child.try_wait().unwrap().is_some_and(|it| !it.success()));
}

pub(crate) fn a_restore_under_a_new_key_keeps_the_layout_and_the_parkings_of_the_old(site: &Site) {
    let nodes = back_up(site);
    fs::write(site.path("new-rules.toml"), terminal::RULES.replace("150ms", "151ms")).unwrap();
    fs::write(site.path("new.toml"), site.run("layout").unwrap().replace("rules.toml", "new-rules.toml"))
        .unwrap();
    site.run("apply new.toml").unwrap();
    site.run("park crane/0").unwrap();
    let notes = || Command::new("grep").arg("-r").arg("^@").arg(site.path("keys/layouts")).output().unwrap();
    eventually(|| notes().status.success());
    drop(nodes);
    fs::remove_dir_all(site.path("data")).unwrap();
    let other = Site::new();
    for key in ["keys/cluster.key", "keys/operator.key"] {
        fs::copy(other.path(key), site.path(key)).unwrap();
    }
    site.run("restore backup --other-key").unwrap();
    let _nodes = site.nodes();
    assert!(site.run("layout --rules").unwrap().contains("151ms"));
    eventually(|| parked(site) == ["crane/0"]);
}
