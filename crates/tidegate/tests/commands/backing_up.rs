//! `backup`, `restore` and `resume`.

use tidegate::{Attachment, Reason};

use super::*;

fn copy(site: &Site, from: &str, to: &str) {
    _ = fs::remove_dir_all(site.path(to));
    assert!(
        Command::new("cp").arg("-a").args([from, to].map(|it| site.path(it))).status().unwrap().success()
    );
}

/// Leaves the nodes running, with note 1 in the file `backup`, and note 2 after it.
fn back_up(site: &Site) -> [Running; 3] {
    let (nodes, client) = (site.nodes(), site.client("operator").unwrap());
    note(&client, 1);
    assert!(site.run("backup backup").unwrap().contains("5 shards"));
    note(&client, 2);
    nodes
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

/// Its first command is the one after the resume.
#[track_caller]
fn assert_stands_until_resumed(site: &Site) {
    let client = site.client("operator").unwrap();
    let mut hoist = hoist(&client);
    command_lift(&client, "before");
    assert!(site.run("resume").unwrap().contains("hoist/0 waits"));
    eventually(|| status(site).contains("stopped by a restore"));
    site.run("resume hoist/0").unwrap();
    command_lift(&client, "after");
    let command = std::iter::repeat_with(|| hoist.blocking_next()).find_map(|signal| match signal.unwrap() {
        tidegate::Signal::Command(command) => Some(command),
        tidegate::Signal::GoSafe(_) => None,
        other => panic!("{other:?}"),
    });
    assert_eq!(command.unwrap().message(), Some(lift("after")));
    assert!(site.run("resume").is_ok_and(|it| it.contains("hoist/1") && !it.contains("hoist/0")));
}

pub(crate) fn the_page_on_backups_runs_as_written(site: &Site) {
    let log = run_page(site, include_str!("../../../../docs/backups.md"));
    let history = log.split("+ tidegate history").nth(1).unwrap();
    assert!(
        history.contains("RESTORED") && history.contains("crane/0") && !history.contains("crane/1"),
        "{log}"
    );
}

pub(crate) fn a_restore_stops_machines_tells_readers_and_ends_old_clients(site: &Site) {
    let (nodes, old) = (back_up(site), site.client("operator").unwrap());
    let mut old_hoist = hoist(&old);
    site.run("send crane/0 stop --priority safety --within 10s").unwrap();
    site.run("history --cursor cursor").unwrap();
    site.fails("restore backup", "whole or not at all");
    drop(nodes);
    assert!(site.run("restore backup").unwrap().contains("before-restore-"));
    let _nodes = site.nodes();
    eventually(|| old.has_ended());
    assert!(std::iter::repeat_with(|| old_hoist.blocking_next()).any(|it| it.is_err()));
    let late = old.send(old.directory().nth::<Crane>(0).unwrap(), &Note(9), Terms::normal(secs(9))).unwrap();
    assert_eq!(late.blocking_outcome().outcome, Outcome::Refused(Reason::Disconnected));
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 3]);
    let news = site.run("history --cursor cursor").unwrap();
    assert!(
        news.contains("GAP") && (0..5).all(|shard| news.contains(&format!("shard {shard}     RESTORED"))),
        "{news}"
    );
    assert_eq!(news.matches("RESTORED").count(), 5, "{news}");
    assert_stands_until_resumed(site);
}

pub(crate) fn old_disks_empty_disks_and_old_processes_join_a_restored_cluster(site: &Site) {
    let [first, second, old] = back_up(site);
    old.pause();
    drop((first, second));
    copy(site, "data/node-0", "old-0");
    let id = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    site.fails("restore backup --node node-0", "--id");
    site.run(&format!("restore backup --node node-0 --id {id}")).unwrap();
    let mut first = site.node(0);
    site.run(&format!("restore backup --node node-1 --id {id}")).unwrap();
    site.fails(&format!("restore backup --node node-1 --id {id}"), "later than");
    let _second = site.node(1);
    old.signal(Signal::CONT);
    let mut notes = vec![1];
    fs::create_dir(site.path("empty")).unwrap();
    for (number, disk) in [(3, None), (4, Some("old-0")), (5, Some("empty"))] {
        if let Some(disk) = disk {
            drop(first);
            copy(site, disk, "data/node-0");
            first = site.node(0);
        }
        first.says("is ready");
        notes.push(number);
        assert_eq!(note(&site.client("operator").unwrap(), number), notes);
        // A second disk may go bad only once the first has caught up.
        eventually(|| site.run("status").is_ok());
    }
    assert!(site.path(&format!("data/node-2/before-restore-{id}/equipment")).exists());
}

pub(crate) fn a_zone_that_is_left_out_stops_and_keeps_its_data_until_it_is_restored_too(site: &Site) {
    let (port, _ports) = ports::reserve(9);
    let entry = |at: u16| {
        format!(
            "[[node]]\nname = \"node-{}\"\nzone = \"yard\"\naddress = \"127.0.0.1:{}\"\n",
            3 + at,
            port + 3 * at
        )
    };
    let yard =
        String::from_iter((0..3).map(entry)) + "[[actors]]\ntype = \"planner\"\ncount = 1\nzone = \"yard\"\n";
    fs::write(site.path("cluster.toml"), fs::read_to_string(site.path("cluster.toml")).unwrap() + &yard)
        .unwrap();
    let start = |numbers: std::ops::Range<usize>| Vec::from_iter(numbers.map(|number| site.node(number)));
    let nodes = start(0..6);
    note(&site.client("operator").unwrap(), 1);
    site.run("backup backup").unwrap();
    note(&site.client("operator").unwrap(), 2);
    drop(nodes);
    let restore = format!("restore backup --id {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    site.run(&format!("{restore} --node node-3 --node node-4 --node node-5")).unwrap();
    let mut nodes = start(0..6);
    eventually(|| {
        nodes[..3].iter_mut().all(|it| it.child.try_wait().unwrap().is_some_and(|it| !it.success()))
    });
    drop(nodes);
    let nodes = start(0..3);
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 2, 3]);
    drop(nodes);
    let _yard = start(3..6);
    site.run(&format!("{restore} --node node-0 --node node-1 --node node-2")).unwrap();
    let _quay = start(0..3);
    assert_eq!(note(&site.client("operator").unwrap(), 4), [1, 4]);
}

pub(crate) fn a_new_client_that_first_hears_a_disk_from_before_the_restore_goes_on(site: &Site) {
    let nodes = site.nodes();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("new.toml"), file + "[[actors]]\ntype = 'planner'\ncount = 1\n").unwrap();
    site.run("apply -c new.toml").unwrap();
    note(&site.client("operator").unwrap(), 1);
    site.run("backup backup").unwrap();
    drop(nodes);
    copy(site, "data/node-0", "old-0");
    site.run("restore backup").unwrap();
    copy(site, "old-0", "data/node-0");
    let (_old, client) = (site.node(0), site.client("operator").unwrap());
    let hoist = client.attach(client.directory().endpoint("hoist/0").unwrap());
    let _others = [1, 2].map(|number| site.node(number));
    assert_eq!(note(&client, 2), [1, 2]);
    hoist.blocking_attached().unwrap();
}

pub(crate) fn a_damaged_or_foreign_backup_changes_nothing(site: &Site) {
    drop(back_up(site));
    let whole = fs::read(site.path("backup")).unwrap();
    let plain = zstd::decode_all(whole.splitn(2, |&it| it == b'\n').nth(1).unwrap()).unwrap();
    let in_hex = String::from_iter(plain.iter().map(|byte| format!("{byte:02x}")));
    for key in ["cluster", "operator"]
        .map(|name| fs::read_to_string(site.path(&format!("keys/{name}.key"))).unwrap())
    {
        let secret = key.split('"').find(|it| it.len() == 64).unwrap();
        assert!(!in_hex.contains(secret) && !String::from_utf8_lossy(&plain).contains(secret));
    }
    let places = (0..whole.len()).step_by(whole.len() / 8).chain([whole.len() - 1]);
    let flipped = |at: usize| [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat();
    let longer = [&whole[..], b"more"].concat();
    for bytes in places.flat_map(|at| [whole[..at].to_vec(), flipped(at)]).chain([longer]) {
        fs::write(site.path("bad"), bytes).unwrap();
        site.fails("backup --verify bad", "cannot use bad");
        site.fails("restore bad", "cannot use bad");
    }
    site.fails("restore cluster.toml", "not a file that `backup` wrote");
    site.fails("backup cluster.toml", "not an earlier backup");
    let other = Site::new();
    drop(back_up(&other));
    site.fails(&format!("restore {}", other.path("backup").display()), "another cluster");
    let id = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    site.fails(&format!("restore backup --node node-0 --id {id} --data data/node-1"), "holds the data of");
    let _nodes = site.nodes();
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 2, 3]);
    assert!(site.run("resume").unwrap().contains("No endpoint waits"));
}

pub(crate) fn a_backup_is_restored_on_other_machines_while_its_cluster_goes_on(site: &Site) {
    let (_nodes, other) = (back_up(site), Site::new());
    let [ours, theirs] = [site, &other].map(|it| fs::read_to_string(it.path("cluster.toml")).unwrap());
    let [name, other_name] = [&ours, &theirs].map(|it| it.lines().find(|it| it.starts_with("name")).unwrap());
    fs::write(other.path("cluster.toml"), theirs.replace(other_name, name)).unwrap();
    let restore = format!("restore {}", site.path("backup").display());
    other.fails(&restore, "--other-key");
    other.run(&format!("{restore} --other-key")).unwrap();
    let _others = other.nodes();
    assert_eq!(note(&other.client("operator").unwrap(), 3), [1, 3]);
    assert_eq!(other.run("layout").unwrap(), fs::read_to_string(other.path("cluster.toml")).unwrap());
    assert_eq!(note(&site.client("operator").unwrap(), 4), [1, 2, 4]);
}

pub(crate) fn a_restore_keeps_moves_and_revives_no_key(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("key issue visitor --target crane").unwrap();
    site.run("drain node-0").unwrap();
    nodes[0].signal(Signal::KILL);
    note(&site.client("visitor").unwrap(), 1);
    site.fails("backup backup --key keys/visitor.key", "operator's key");
    site.run("backup backup").unwrap();
    let keys = fs::read(site.path("keys/cluster.key")).unwrap();
    _ = site.run("key revoke visitor");
    fs::write(site.path("keys/cluster.key"), keys).unwrap();
    drop(nodes);
    site.run("restore backup").unwrap();
    let _nodes = [1, 2, 3].map(|number| site.node(number));
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
    assert!(site.client("visitor").is_err_and(|why| why.to_string().contains("revoked")));
}

pub(crate) fn a_backup_that_lacks_a_shard_leaves_the_last_one_as_it_was(site: &Site) {
    let [_first, second, third] = back_up(site);
    let last = fs::read(site.path("backup")).unwrap();
    drop((second, third));
    site.fails("backup backup --timeout 1", "no backup was taken");
    assert!(fs::read(site.path("backup")).unwrap() == last && !site.path("backup.partial").exists());
}

/// Takes the stopped nodes back to before a stop, as a snapshot does: their files keep their creation times.
fn roll_back(site: &Site, directories: &[&str]) {
    drop(site.nodes());
    for name in directories {
        fs::rename(site.path(name), site.path(&format!("{name}.snapshot"))).unwrap();
        copy(site, &format!("{name}.snapshot"), name);
    }
    let nodes = site.nodes();
    site.run("send crane/0 stop --priority safety --within 10s").unwrap();
    drop(nodes);
    for name in directories {
        fs::remove_dir_all(site.path(name)).unwrap();
        fs::rename(site.path(&format!("{name}.snapshot")), site.path(name)).unwrap();
    }
}

pub(crate) fn volumes_that_are_rolled_back_stop_their_machines(site: &Site) {
    roll_back(site, &["data"]);
    let _nodes = site.nodes();
    assert_stands_until_resumed(site);
}

pub(crate) fn whole_machines_that_are_rolled_back_are_restored_in_place(site: &Site) {
    roll_back(site, &["data", "keys"]);
    site.run("restore --in-place").unwrap();
    let _nodes = site.nodes();
    assert_stands_until_resumed(site);
}
