use std::time::Duration;

use tidegate_scenario::{Effect, InForce, Party, Scenario, Step, Victims};

const BASE: &str = r#"name = "test"
duration = "10s"
[cluster]
nodes = 10
[terminal]
zones = 3
carriers = 6
planners = 6
[[traffic]]
name = "position"
kind = "message"
from = "carrier"
to = "planner"
rate = 10
priority = "control"
deadline = "100ms"
"#;

fn with(extra: &str) -> Scenario {
    Scenario::parse("test.toml", &format!("{BASE}{extra}")).unwrap()
}

#[test]
fn every_shipped_scenario_parses() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let loaded: Vec<_> = files.map(|file| Scenario::load(&file.unwrap().path()).unwrap()).collect();
    assert!(loaded.len() >= 9);
}

#[test]
fn a_byte_order_mark_and_crlf_change_nothing() {
    let saved = format!("\u{feff}{}", BASE.replace('\n', "\r\n"));
    assert_eq!(Scenario::parse("test.toml", &saved).unwrap(), with(""));
}

#[test]
fn errors_name_the_line_and_the_fix() {
    let fault = "[[fault]]\nat = \"1s\"\n";
    let cases = [
        (format!("{BASE}dedline = 1"), 17, "unknown field `dedline`, expected one of"),
        (format!("{BASE}work = 5"), 17, "write one such as"),
        (format!("{BASE}local = 90"), 17, "from 0 to 1"),
        (format!("{BASE}members = 3"), 17, "means nothing for a message"),
        (format!("{BASE}bytes = [9, 1]"), 17, "swap them"),
        (format!("{BASE}target_node = 10"), 17, "from 0 to 9"),
        (BASE.replace("rate = 10", "rate = 1e8"), 14, "the limit is 1e7"),
        (BASE.replace("rate = 10", "rate = inf"), 14, "the limit is 1e7"),
        (BASE.replace("rate = 10", "rate = 1e6").replace("\"10s\"", "\"2h\""), 14, "lower it or `duration`"),
        (format!("{BASE}resume_after = \"1s\""), 17, "means nothing for a message"),
        (format!("{BASE}[network]\npackets_per_s = 0"), 18, "at least 10"),
        (format!("{BASE}[network]\nmbit_per_s = nan"), 18, "at least 0.1"),
        (format!("{BASE}[network]\nqueue = \"1s\""), 18, "needs `packets_per_s` or `mbit_per_s`"),
        (format!("{BASE}[network]\nmbit_per_s = 9\nqueue = \"2h\""), 19, "at most 60s"),
        (format!("{BASE}[network]\nmbit_per_s = 9\nnodes_per_link = 0"), 19, "from 1 to 10"),
        (format!("{BASE}[radio]\ndelay = \"1ms\""), 17, "needs `gateways = true`"),
        (BASE.replace("zones = 3", "trips = false\nzones = 3"), 6, "needs `gateways = true`"),
        (BASE.replace("carriers = 6", "gateways = true"), 7, "carriers and cranes"),
        (format!("{BASE}{fault}do = \"kill-gateway\"\nnodes = [1]"), 19, "needs `gateways = true`"),
        (BASE.replace("zones = 3", "zones = 4"), 6, "from 1 to 3"),
        (BASE.replace("to = \"planner\"", "to = \"crane\""), 13, "add some under [terminal]"),
        (BASE.replace("\"10s\"", "\"0s\""), 2, "more than zero"),
        (format!("{BASE}{fault}do = \"explode\"\nnodes = [1]"), 19, "`explode`"),
        (format!("{BASE}{fault}do = \"kill\"\nnodes = \"zone:3\""), 20, "Z below 3"),
        (format!("{BASE}{fault}do = \"stale-disk\"\nnodes = [1]"), 17, "`age` is missing"),
        (format!("{BASE}{fault}do = \"kill\"\nnodes = [1]\nevery = \"0s\""), 21, "too short"),
    ];
    for (source, line, fix) in cases {
        let error = Scenario::parse("test.toml", &source).unwrap_err().to_string();
        assert!(error.starts_with(&format!("test.toml:{line}: ")) && error.contains(fix), "{error}");
    }
}

#[test]
fn zones_share_out_the_nodes() {
    let scenario = with("");
    let zones: Vec<_> = (0..3).flat_map(|zone| scenario.nodes_of(zone).map(move |_| zone)).collect();
    assert_eq!(zones, (0..10).map(|node| scenario.zone_of(node)).collect::<Vec<_>>());
}

#[test]
fn a_repeated_fault_draws_again_and_the_seed_repeats_it() {
    let mut scenario =
        with("[[fault]]\nat = \"1s\"\ndo = \"pause\"\nnodes = \"random:3\"\nlasts = \"4s\"\nevery = \"4s\"");
    let incidents = scenario.incidents();
    let times: Vec<_> = incidents.iter().map(|it| (it.at.as_secs(), it.until.as_secs())).collect();
    assert_eq!(times, [(1, 5), (5, 9), (9, 10)]);
    assert!(matches!(&incidents[0].victims, Victims::Nodes(nodes) if nodes.len() == 3));
    assert_ne!(incidents[0].victims, incidents[1].victims);
    let five = Duration::from_secs(5);
    assert_eq!(Step::all(&incidents)[1..3], [(five, Step::End(0)), (five, Step::Begin(1))]);
    assert_eq!(incidents, scenario.incidents());
    scenario.seed += 1;
    assert_ne!(incidents, scenario.incidents());
}

#[test]
fn a_client_stays_with_its_first_node_unless_that_is_cut_off_alone() {
    let scenario = with("");
    let is_cut = |nodes: &[u32], one_way, from, to| {
        let mut faults = InForce::default();
        faults.begin(0, Effect::Partition { one_way }, nodes.to_vec());
        faults.link(&scenario, from, to).loss == 1.0
    };
    let (client, first, far) = (Party::Client(1), Party::Node(3), Party::Node(9));
    assert!(is_cut(&[3], false, client, first) && !is_cut(&[3], false, client, far));
    assert!(!is_cut(&[3, 4], false, client, first) && is_cut(&[3, 4], false, client, far));
    assert!(is_cut(&[3], true, first, client) && !is_cut(&[3], true, client, first));
}

#[test]
fn overlapping_faults_end_with_the_last() {
    let (scenario, mut faults) = (with(""), InForce::default());
    faults.begin(0, Effect::Kill, vec![2]);
    faults.begin(1, Effect::Wipe, vec![2]);
    faults.end(0);
    assert!(faults.is_down(&scenario, Party::Node(2)));
    faults.end(1);
    assert!(!faults.is_down(&scenario, Party::Node(2)));
}

#[test]
fn spares_and_moves_are_checked() {
    let parse = |spares: u32, fault: &str| {
        let top = format!("name = 'x'\nduration = '9s'\ncluster = {{ nodes = 7, spares = {spares} }}");
        let text = format!("{top}\nterminal = {{ zones = 2, planners = 9 }}\n[[fault]]\nat = '1s'\n{fault}");
        Scenario::parse("x.toml", &text).map_err(|error| error.to_string())
    };
    assert_eq!(parse(1, "do = 'add'\nnodes = [6]").unwrap().founders(), 6);
    parse(1, "do = 'move'\nnodes = [3]\nto = 6").unwrap();
    for (spares, fault, says) in [
        (2, "do = 'add'\nnodes = [5, 6]", "at most 1"),
        (1, "do = 'add'\nnodes = [5]", "which are [6]"),
        (1, "do = 'add'\nnodes = [6]\nlasts = '1s'", "lasts"),
        (0, "do = 'move'\nnodes = [0]\nto = 6", "in the zone"),
        (0, "do = 'move'\nnodes = [6]\nto = 7", "in the zone"),
    ] {
        assert!(parse(spares, fault).unwrap_err().contains(says), "{fault}");
    }
}
