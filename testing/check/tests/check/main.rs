//! The checker on records that are made up: flawless ones, and ones broken in each way that it must see.

mod admission;
mod equipment;
mod excuses;
mod figures;
mod hosts;
mod ideal;
mod plan;
mod sink;
mod violations;

use std::{ops::Range, time::Duration};

use ideal::{Draft, EPOCH};
use tidegate_check::{
    Author, Event, Excused, FaultEvent, MILLISECOND as MS, MessageId, Nanos, Operation, Outcome, Packed,
    Plan, Run, Schedule, Verdict, Violation, check,
};
use tidegate_scenario::{Effect, Scenario};

const SCENARIO: &str = r#"
name = "small"
seed = 3
warmup = "500ms"
duration = "4s"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 8, cranes = 2, planners = 8 }
traffic = [
  { name = "stop", kind = "stop", from = "client", rate = 20, arrival = "periodic", local = 1.0, priority = "safety", deadline = "20ms" },
  { name = "position", kind = "message", from = "carrier", to = "planner", rate = 400, priority = "control", deadline = "100ms" },
  { name = "order", kind = "message", from = "client", to = "planner", rate = 100, priority = "normal", release = "10ms", deadline = "100ms" },
  { name = "lift", kind = "lift", from = "planner", rate = 30, priority = "control", deadline = "100ms", fresh = "150ms", gap = ["-10ms", "180ms"], unconfirmed = 0.1 },
  { name = "group", kind = "group", from = "planner", to = "carrier", rate = 5, priority = "control", members = 3, release = "40ms", deadline = "150ms" },
  { name = "sequence", kind = "sequence", from = "client", to = "carrier", rate = 5, priority = "control", members = 3, release = "40ms", deadline = "200ms" },
]
"#;

fn plan(text: &str) -> Plan {
    Plan::new(&Scenario::parse("test.toml", text).unwrap()).unwrap()
}

/// In order of due time.
fn operations(plan: &Plan, traffic: &str) -> Vec<Operation> {
    let all = plan.senders().flat_map(|sender| Schedule::new(plan, sender).all());
    let mut found: Vec<_> =
        all.filter(|it| plan.traffic(it.id).name == traffic && !it.id.is_confirmation()).collect();
    found.sort();
    found
}

/// A flawless run, until a test changes it.
struct Drill {
    plan: Plan,
    run: Run,
    drafts: Vec<Draft>,
}

fn is_turn(id: MessageId) -> impl Fn(&Draft) -> bool {
    move |draft| matches!(draft.event, Event::Delivery { message, .. } if message == id)
}

fn is_report(id: MessageId) -> impl Fn(&Draft) -> bool {
    move |draft| matches!(draft.event, Event::Report { message, .. } if message == id)
}

fn is_hand_over(id: MessageId) -> impl Fn(&Draft) -> bool {
    move |draft| matches!(draft.event, Event::HandOver { message, .. } if message == id)
}

impl Drill {
    fn new() -> Self {
        Self::of(SCENARIO)
    }

    fn of(scenario: &str) -> Self {
        let plan = plan(scenario);
        Self { drafts: ideal::drafts(&plan), plan, run: Run { epoch: EPOCH, faults: Vec::new() } }
    }

    /// The last operation of a traffic that was delivered, and when it was due. Moving its turn later
    /// disturbs no other of that traffic.
    fn last(&self, traffic: &str) -> (MessageId, Nanos) {
        let mut all = operations(&self.plan, traffic).into_iter();
        let found = all.rfind(|it| self.drafts.iter().any(is_turn(it.id))).unwrap();
        (found.id, EPOCH + found.due)
    }

    fn find(&mut self, is: impl Fn(&Draft) -> bool) -> &mut Draft {
        self.drafts.iter_mut().find(|draft| is(draft)).unwrap()
    }

    fn remove(&mut self, is: impl Fn(&Draft) -> bool) {
        self.drafts.retain(|draft| !is(draft));
    }

    /// Replaces whatever the sender heard of this operation.
    fn report(&mut self, message: MessageId, outcome: Outcome, at: Nanos) {
        self.remove(is_report(message));
        let (sender, mut targets) = (self.plan.sender(message).unwrap(), Vec::new());
        let author = match self.plan.as_client(sender) {
            Some(_) => Author::ClientSender(sender),
            None => Author::Actor(sender, tidegate_check::Part::Body),
        };
        self.plan.targets(message, &mut targets);
        for target in targets {
            let event = Event::Report { message, target, outcome, accepted: false, waited_us: 0 };
            self.drafts.push(Draft { author, at, event, counts: true });
        }
    }

    /// The operation is not delivered, and its sender is told so.
    fn fail(&mut self, id: MessageId, outcome: Outcome, at: Nanos) {
        self.remove(is_turn(id));
        self.report(id, outcome, at);
    }

    fn fault(&mut self, effect: Effect, nodes: &[u32], from: Nanos, until: Nanos) {
        self.run.faults.push(FaultEvent { effect, nodes: nodes.into(), from, until });
    }

    /// The watch has a chain of its own.
    fn stall(&mut self, author: Author, during: Range<Nanos>, lost: Nanos) {
        let event = Event::Stall { since: during.start, lost, is_outside: true };
        self.drafts.push(Draft { author, at: during.end, event, counts: false });
    }

    fn records(&self) -> Vec<Packed> {
        ideal::seal(&self.plan, self.drafts.clone())
    }

    fn verdict(&self) -> Verdict {
        check(&self.plan, &self.run, &[&self.records()])
    }

    #[track_caller]
    fn finds(&self, expected: &[(Violation, u64)]) {
        assert_found(&self.verdict(), expected);
    }
}

/// These and no others, each with an example.
#[track_caller]
fn assert_found(verdict: &Verdict, expected: &[(Violation, u64)]) {
    let found: Vec<_> = verdict.violations.clone().into_iter().filter(|&(_, count)| count > 0).collect();
    assert_eq!(found, expected, "{:#?}", verdict.examples);
    assert_eq!(verdict.examples.len(), expected.len());
    assert_eq!(verdict.promises_kept(), expected.is_empty());
}
