//! Drills on real processes. Deadlines are long and rates low, and the checker allows for the time that a busy
//! machine takes from each process.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicU16, Ordering::Relaxed},
    thread::sleep,
    time::{Duration, SystemTime},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const TERMINAL: &str = r#"
name = "tiny"
warmup = "500ms"
duration = "5s"
cluster = { nodes = 3 }
terminal = { zones = 1, carriers = 4, cranes = 2, planners = 3 }
network = { delay = "250us", jitter = "250us", loss = 0.001, duplicate = 0.001 }
clocks = { offset = "5ms", drift_ppm = 50 }
traffic = [
  { name = "stop", kind = "stop", from = "client", rate = 10, priority = "safety", deadline = "1s" },
  { name = "route", kind = "message", from = "planner", to = "equipment", rate = 100, priority = "normal", deadline = "1s" },
  { name = "lift", kind = "lift", from = "planner", rate = 10, priority = "control", deadline = "1s", fresh = "900ms", unconfirmed = 0.2 },
]
"#;

/// A directory with a scenario. Its path also marks the processes that are started in it.
struct Yard(TempDir);

/// Ends the process if its test fails.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn state_of(process: &Path) -> Option<char> {
    fs::read_to_string(process.join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}

/// A process leaves its directory with its first thread, but keeps its ports until the last has ended.
fn has_ended(process: &Path) -> bool {
    let threads = fs::read_dir(process.join("task")).map_or(0, Iterator::count);
    threads <= 1 && matches!(state_of(process), None | Some('Z'))
}

impl Yard {
    fn new(faults: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("tiny.toml"), format!("{TERMINAL}fault = [{faults}]")).unwrap();
        Self(dir)
    }

    /// With a gateway on each machine, reached by radio.
    fn equipped(faults: &str) -> Self {
        let (yard, radio) = (Self::new(""), r#"radio = { delay = "2ms", loss = 0.01, fade = "2ms" }"#);
        let terminal = TERMINAL.replace("planners = 3", "planners = 3, gateways = true");
        fs::write(yard.0.path().join("tiny.toml"), format!("{terminal}{radio}\nfault = [{faults}]")).unwrap();
        yard
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidegate"));
        command.args(arguments.split_whitespace()).current_dir(&self.0).stdin(Stdio::null());
        command
    }

    fn start(&self, arguments: &str) -> Running {
        Running(self.command(arguments).spawn().unwrap())
    }

    /// The state letter of each live process whose working directory this is.
    fn processes(&self) -> Vec<char> {
        self.in_proc().iter().filter_map(|it| state_of(it)).collect()
    }

    /// The folder in /proc of each of those processes.
    fn in_proc(&self) -> Vec<PathBuf> {
        let here = self.0.path().canonicalize().unwrap();
        let all = fs::read_dir("/proc").unwrap().filter_map(|entry| Some(entry.ok()?.path()));
        all.filter(|it| fs::read_link(it.join("cwd")).is_ok_and(|dir| dir == here)).collect()
    }

    /// Gives what starts each of three hosts of one drill.
    fn hosts(&self) -> impl Fn(u32) -> Running + Copy {
        assert!(self.command("init").output().unwrap().status.success());
        let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 20;
        // Addresses of this process's own, and ports of this drill's that the kernel hands to nobody.
        static NEXT_PORT: AtomicU16 = AtomicU16::new(10_000);
        let ([.., high, low], port) = (std::process::id().to_be_bytes(), NEXT_PORT.fetch_add(100, Relaxed));
        move |index: u32| {
            self.start(&format!(
            "drill-host tiny.toml --hosts 127.{high}.{low}.{{11..13}} --port {port} --index {index} --start {start} \
             --keys keys/cluster.key --data data --result {index}.result"
        ))
        }
    }

    fn assert_clean(&self) {
        assert_eq!(self.processes(), []);
        assert_eq!(fs::read_dir(self.0.path().join("data")).unwrap().count(), 0);
    }

    /// Runs a command that must find no violation, and gives its report.
    fn report_of(&self, arguments: &str) -> Value {
        let output = self.command(&format!("{arguments} --json report.json")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let report: Value =
            serde_json::from_slice(&fs::read(self.0.path().join("report.json")).expect(&said)).unwrap();
        let is_unsettled =
            ["miss", "report", "brake"].iter().any(|it| report["excused"][format!("{it}_by_load")] != 0);
        assert_eq!(output.status.code(), Some(if is_unsettled { 2 } else { 0 }), "{said}");
        assert!(report["unanswered_actors"] == 0 && report["losses_unchecked"] == false, "{said}");
        let violations = report["violations"].as_object().unwrap();
        assert!(violations.len() == 12 && violations.values().all(|count| count == 0), "{said}");
        assert_eq!(report["crashes"].as_array().unwrap().len(), 0, "{said}");
        for traffic in ["stop", "route", "lift"] {
            assert!(report["traffic"][traffic]["on_time"].as_u64() > Some(0), "{said}");
        }
        report
    }
}

fn wait_until(what: &str, holds: impl Fn() -> bool) {
    assert!((0..6000).any(|_| (sleep(Duration::from_millis(10)), holds()).1), "never saw that {what}");
}

#[test]
fn a_drill_with_faults_keeps_its_promises_and_leaves_nothing_behind() {
    let yard = Yard::new(
        r#"{ at = "1s", do = "power-loss", nodes = "busiest", lasts = "500ms" },
           { at = "3s", do = "pause", nodes = [1], lasts = "500ms" },
           { at = "4s", do = "partition", nodes = "random:1" }"#,
    );
    let report = yard.report_of("drill tiny.toml --data data");
    let faults: Vec<_> = report["faults"].as_array().unwrap().iter().map(|fault| &fault["do"]).collect();
    assert_eq!(faults, ["power-loss", "pause", "partition"]);
    for cost in ["cores", "peak_node_rss_mb", "datagrams_per_message"] {
        assert!(report[cost].as_f64() > Some(0.0), "{cost}");
    }
    yard.assert_clean();
}

const GATEWAY_FAULTS: &str = r#"{ at = "1s", do = "kill-gateway", nodes = [0], lasts = "300ms" },
    { at = "3s", do = "pause-gateway", nodes = [1], lasts = "1500ms" }"#;

fn assert_gateways_were_struck_and_braked(report: &Value) {
    let stops = &report["traffic"]["stop"];
    for count in
        [&stops["braked"], &stops["gateways_left_out"], &stops["default_stops"], &report["gateways"]["cores"]]
    {
        assert!(count.as_f64() > Some(0.0), "{stops}");
    }
    assert!(stops["brake_p50_ms"].as_f64().is_none_or(|ms| ms > 1.0), "the radio takes 2 ms");
}

#[test]
fn gateways_that_are_killed_or_paused_lose_no_brake() {
    let yard = Yard::equipped(GATEWAY_FAULTS);
    assert_gateways_were_struck_and_braked(&yard.report_of("drill tiny.toml --data data"));
    yard.assert_clean();
}

#[test]
fn gateways_on_other_hosts_than_their_actors_lose_no_brake() {
    let yard = Yard::equipped(GATEWAY_FAULTS);
    let host = yard.hosts();
    for mut host in [0, 1, 2].map(host) {
        assert!(host.0.wait().unwrap().success());
    }
    assert_gateways_were_struck_and_braked(&yard.report_of("drill-merge 0.result 1.result 2.result"));
    yard.assert_clean();
}

#[test]
fn a_killed_drill_takes_even_a_paused_node_with_it() {
    let yard = Yard::new(r#"{ at = "0s", do = "pause", nodes = [1] }"#);
    let drill = yard.start("drill tiny.toml --data data");
    wait_until("a node was paused", || yard.processes().contains(&'T'));
    drop(drill);
    wait_until("every process ended", || yard.processes().is_empty());
}

#[test]
fn an_interrupted_drill_cleans_up() {
    let yard = Yard::new(r#"{ at = "0s", do = "pause", nodes = [1] }"#);
    let mut drill = yard.start("drill tiny.toml --data data");
    wait_until("a node was paused", || yard.processes().contains(&'T'));
    kill_process(Pid::from_child(&drill.0), Signal::INT).unwrap();
    assert_eq!(drill.0.wait().unwrap().code(), Some(2));
    yard.assert_clean();
}

#[test]
fn bad_input_is_refused_before_anything_starts() {
    let (bad, good) = (Yard::new(r#"{ at = "1s", do = "kill", nodes = [3] }"#), Yard::new(""));
    let cases = [
        (&bad, "drill tiny.toml", "tiny.toml:14: `nodes` must be a list of numbers below 3"),
        (&good, "drill absent.toml", "cannot read the scenario absent.toml"),
        (&good, "drill tiny.toml --json absent/report.json", "cannot write absent/report.json"),
        (&good, "drill tiny.toml --record .", "is not empty"),
        (&good, "drill-merge tiny.toml", "is not from this version"),
    ];
    for (yard, arguments, complaint) in cases {
        let output = yard.command(arguments).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(2) && said.contains(complaint), "{said}");
    }
}

#[test]
fn hosts_share_a_drill_and_one_rejoins_after_a_crash() {
    let yard = Yard::new(r#"{ at = "1s", do = "pause", nodes = [2], lasts = "1s" }"#);
    let host = yard.hosts();
    let [first, second, third] = [0, 1, 2].map(host);
    wait_until("a node was paused", || yard.processes().contains(&'T'));
    let before = yard.in_proc();
    drop(second);
    wait_until("the host's node ended", || before.iter().filter(|it| !has_ended(it)).count() == 5);
    for mut host in [first, host(1), third] {
        assert!(host.0.wait().unwrap().success());
    }
    let report = yard.report_of("drill-merge 0.result 1.result 2.result");
    let was_down = |fault: &Value| fault["do"] == "kill" && fault["nodes"][0] == 1;
    assert!(report["faults"].as_array().unwrap().iter().any(was_down));
    yard.assert_clean();
}
