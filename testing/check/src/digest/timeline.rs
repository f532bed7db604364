//! Writes out what the digests know of each stop, so that a failure can be traced after the hosts are gone.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
};

use rustc_hash::FxHashMap;
use tidegate_scenario::Kind;

use super::Digest;
use crate::{Author, MessageId, Nanos, Plan, Run, Signal};

/// Writes the tables `stops`, `targets`, `turns`, `signals`, `stalls` and `overdue` into `dir`, as CSV files.
///
/// Times are in microseconds from the end of the warm-up. A stop and its resume have one number.
pub fn write_timeline(plan: &Plan, run: &Run, digests: &[Digest], dir: &Path) -> io::Result<()> {
    let table = |name: &str, columns: &str| {
        let mut file = BufWriter::new(File::create(dir.join(name).with_extension("csv"))?);
        writeln!(file, "{columns}").map(|()| file)
    };
    let mut stops = table("stops", "stop,traffic,due,sender_zone,confirmed_after")?;
    let mut targets = table("targets", "stop,machine,home")?;
    let mut turns = table("turns", "machine,at,what,stop")?;
    let mut signals = table("signals", "host,machine,at,signal,what,stop")?;
    let mut stalls = table("stalls", "host,process,number,since,until,lost,is_outside")?;
    let mut overdue = table("overdue", "message,sender,sent,bound,by")?;
    let time = |at: Nanos| (at - run.epoch - plan.measured().start) / 1000;
    let summaries = || digests.iter().map(|digest| &digest.summary);

    let confirmed = summaries().flat_map(|it| &it.stops).filter(|it| it.failed_zones.is_empty());
    let confirmed: FxHashMap<_, _> = confirmed.map(|it| (it.id, it.waited_us.to_string())).collect();
    let (mut numbers, mut machines) = (FxHashMap::default(), Vec::new());
    let traffics = plan.scenario.traffic.iter().enumerate();
    for (index, traffic) in traffics.filter(|(_, it)| matches!(it.kind, Kind::Stop { .. })) {
        for stop in plan.operations(index).filter(|it| it.id == it.id.operation()) {
            let (number, due) = (numbers.len(), time(run.epoch + stop.due));
            numbers.insert(stop.id, number.to_string());
            let zone = plan.zone_of(plan.sender(stop.id).expect("it is in the plan"));
            let after = confirmed.get(&stop.id).map_or("", String::as_str);
            writeln!(stops, "{number},{},{due},{zone},{after}", traffic.name)?;
            plan.targets(stop.id, &mut machines);
            machines
                .iter()
                .try_for_each(|&it| writeln!(targets, "{number},{it},{}", plan.roster.home(it)))?;
        }
    }
    let about = |message: Option<MessageId>| match message {
        Some(it) if it.is_default_stop() => "default,".into(),
        Some(it) if let Some(number) = numbers.get(&it.operation()) => {
            let sort = if it.is_replay() { "replay" } else { "stop" };
            format!("{},{number}", if it.is_resume() { "resume" } else { sort })
        }
        _ => "other,".into(),
    };

    let names: FxHashMap<_, _> = summaries().flat_map(|it| &it.traces.names).copied().collect();
    for (host, summary) in summaries().enumerate() {
        for (machine, trace) in &summary.traces.machines {
            for turn in &trace.turns {
                writeln!(turns, "{machine},{},{}", time(turn.start), about(Some(turn.message)))?;
            }
            for heard in trace.runs.iter().flatten() {
                let (signal, message) = match heard.signal {
                    Signal::Command(passed) => ("command", Some(passed.message)),
                    Signal::GoSafe(passed) => ("go_safe", passed.map(|it| it.message)),
                    Signal::Trip(name) => ("trip", names.get(&name).copied()),
                };
                writeln!(signals, "{host},{machine},{},{signal},{}", time(heard.at), about(message))?;
            }
        }
        for stall in &summary.stalls {
            let (process, number) = match stall.author {
                Author::Node(node) => ("node", node),
                Author::Client(zone) => ("client", zone),
                Author::Gateway(machine) => ("gateway", machine),
                Author::Actor(..) | Author::ClientSender(_) => continue,
            };
            let [since, until] = [stall.loss.during.start, stall.loss.during.end].map(time);
            let lost = stall.loss.lost / 1000;
            writeln!(stalls, "{host},{process},{number},{since},{until},{lost},{}", stall.is_outside)?;
        }
        for it in &summary.overdue {
            let sender = plan.sender(it.message).expect("it is in its sender's ledger");
            let (name, by) =
                (plan.message_name(it.message), it.by.map_or("".into(), |by| (by / 1000).to_string()));
            writeln!(overdue, "{name},{sender},{},{},{by}", time(it.sent), time(it.bound))?;
        }
    }
    [stops, targets, turns, signals, stalls, overdue].iter_mut().try_for_each(Write::flush)
}
