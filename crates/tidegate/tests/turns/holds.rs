//! After a restore nothing moves a held machine, whoever sends the command, until it is resumed or released.

use serde::{Deserialize, Serialize};
use tidegate::{ActorId, Address, Grant, NodeId, prelude::*, testing::Simulation};

const ENTRIES: &str = "
    actors = [{ type = 'crane', count = 1, equipment = true }, { type = 'clerk', count = 1 }]
    endpoint = [{ name = 'motor', each = 'crane' }, { name = 'belt', from = ['crane', 'clerk'] },
                { name = 'screen', from = ['clerk'] }]";

#[derive(Default, Serialize, Deserialize)]
struct Crane;
#[derive(Default, Serialize, Deserialize)]
struct Clerk;
/// What a clerk spawns. It takes a stop, so it is held.
#[derive(Serialize, Deserialize)]
struct Job;
/// Has this endpoint sent a command.
#[derive(Serialize, Deserialize)]
struct Drive(String);
/// The same, by an actor that is spawned for it.
#[derive(Serialize, Deserialize)]
struct Delegate(String);
/// Its handler sets a timer for the resume, in so many seconds.
#[derive(Serialize, Deserialize)]
struct Stop {
    pause: u64,
}
#[derive(Serialize, Deserialize)]
struct Resume;
/// Has the crane resume itself, by a timer in a second or else by a message.
#[derive(Serialize, Deserialize)]
struct Horn {
    by_timer: bool,
}
messages!(Horn = "horn", Drive = "drive", Delegate = "delegate", Stop = "stop", Resume = "resume");

fn terms() -> Terms {
    Terms::control(secs(1))
}

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = bool;
}

impl Actor for Clerk {
    const NAME: &str = "clerk";
    type Latch = ();
}

impl Handle<Drive> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, drive: Drive, cx: &mut Context<Self>) -> Handled {
        cx.send(cx.directory().endpoint(&drive.0)?, &drive, terms());
        Ok(())
    }
}

impl Handle<Delegate> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, Delegate(to): Delegate, cx: &mut Context<Self>) -> Handled {
        let job = cx.spawn(&Self)?;
        cx.send(job, &Drive(to), terms());
        Ok(())
    }
}

impl Handle<Horn> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, Horn { by_timer }: Horn, cx: &mut Context<Self>) -> Handled {
        match by_timer {
            true => cx.set_safety_timer::<Self, _>(Timer::after(secs(1)), &Resume),
            false => _ = cx.send(cx.me(), &Resume, Terms::safety(secs(2))),
        }
        Ok(())
    }
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, Stop { pause }: Stop, cx: &mut SafetyContext) -> Handled {
        cx.set_safety_timer::<Self, _>(Timer::after(secs(pause)), &Resume);
        *is_stopped = true;
        Ok(())
    }
}

impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *is_stopped = false;
        Ok(())
    }
}

impl Handle<Drive> for Clerk {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, drive: Drive, cx: &mut Context<Self>) -> Handled {
        cx.send(cx.directory().endpoint(&drive.0)?, &drive, terms());
        Ok(())
    }
}

impl Handle<Delegate> for Clerk {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Delegate, cx: &mut Context<Self>) -> Handled {
        cx.spawn(&Job)?;
        Ok(())
    }
}

impl Actor for Job {
    const NAME: &str = "job";
    type Latch = ();
}

impl Handle<Stop> for Job {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Stop, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Stop> for Clerk {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Stop, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Resume> for Clerk {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Resume, cx: &mut Context<Self>) -> Handled {
        cx.send(cx.directory().endpoint("belt")?, &Resume, terms());
        Ok(())
    }
}

fn start(clerk: ActorDef<Clerk>) -> (Simulation, Addr<Crane>, Addr<Clerk>) {
    start_under(clerk, "")
}

fn start_under(clerk: ActorDef<Clerk>, rules: &str) -> (Simulation, Addr<Crane>, Addr<Clerk>) {
    let crane =
        ActorDef::<Crane>::default().handles::<Drive>().handles::<Delegate>().handles::<Horn>().spawnable();
    let app = App::new().actor(crane.handles_safety::<Stop>().handles_safety::<Resume>());
    let app = app.actor(ActorDef::<Job>::spawned().handles::<Stop>());
    let mut sim =
        Simulation::new(&app.actor(clerk.handles::<Drive>().handles::<Delegate>()), ENTRIES, rules).unwrap();
    sim.run_for(secs(1));
    let (crane, clerk) = (sim.find("crane/0"), sim.find("clerk/0"));
    (sim, crane, clerk)
}

fn restore(sim: &mut Simulation) {
    let world = sim.world();
    for node in (0..3).map(NodeId) {
        world.cut_power(node);
        let copy = world.copy_disk(node).restored();
        world.replace_disk(node, copy);
    }
    (0..3).for_each(|node| world.restart(NodeId(node)));
    sim.run_for(secs(3));
}

fn is_commanded(sim: &mut Simulation, endpoint: &str) -> bool {
    sim.run_for(secs(1));
    !sim.commands(endpoint).is_empty()
}

#[test]
fn a_resume_that_was_set_before_the_restore_does_not_run() {
    for is_restored in [false, true] {
        let (mut sim, crane, _) = start(ActorDef::default());
        assert!(sim.deliver(crane, &Stop { pause: 6 }, Terms::safety(secs(1))).is_delivered());
        if is_restored {
            restore(&mut sim);
        }
        sim.run_for(secs(8));
        assert_eq!(sim.latch(crane), is_restored);
    }
}

#[test]
fn an_actor_that_a_held_machine_spawns_commands_nothing_until_that_is_resumed() {
    for endpoint in ["motor/0", "belt"] {
        let (mut sim, crane, _) = start(ActorDef::default());
        restore(&mut sim);
        for is_resumed in [false, true] {
            assert!(sim.deliver(crane, &Delegate(endpoint.into()), terms()).is_delivered());
            assert_eq!(is_commanded(&mut sim, endpoint), is_resumed, "{endpoint}");
            assert!(sim.deliver(crane, &Resume, Terms::safety(secs(1))).is_delivered());
        }
    }
}

#[test]
fn an_actor_that_takes_no_stop_commands_no_machine_until_it_is_released() {
    let (mut sim, crane, clerk) = start(ActorDef::default());
    assert!(sim.deliver(clerk, &Delegate(String::new()), terms()).is_delivered());
    restore(&mut sim);
    let drives = |sim: &mut Simulation, endpoint: &str| {
        assert!(sim.deliver(clerk, &Drive(endpoint.into()), terms()).is_delivered());
        is_commanded(sim, endpoint)
    };
    assert!(drives(&mut sim, "screen") && !drives(&mut sim, "belt"));
    let operator = sim.world().add_client(Grant::everything());
    sim.run_for(secs(1));
    sim.world().release(operator, clerk.id().shard, "machines");
    sim.run_for(secs(1));
    assert!(!drives(&mut sim, "belt"), "the belt's crane is still held");
    assert!(sim.deliver(crane, &Resume, Terms::safety(secs(1))).is_delivered());
    sim.run_for(millis(200));
    assert!(drives(&mut sim, "belt"));
}

#[test]
fn an_ordinary_resume_ends_a_hold_and_its_own_command_passes() {
    let (mut sim, crane, clerk) = start(ActorDef::default().handles::<Stop>().handles::<Resume>());
    restore(&mut sim);
    assert!(sim.deliver(crane, &Resume, Terms::safety(secs(1))).is_delivered());
    sim.run_for(millis(200));
    for is_resumed in [false, true] {
        assert!(sim.deliver(clerk, &Drive("screen".into()), terms()).is_delivered());
        assert_eq!(is_commanded(&mut sim, "screen"), is_resumed);
        assert!(sim.deliver(clerk, &Resume, terms()).is_delivered() && is_commanded(&mut sim, "belt"));
    }
}

fn drives(sim: &mut Simulation, crane: Addr<Crane>) -> bool {
    assert!(sim.deliver(crane, &Drive("motor/0".into()), terms()).is_delivered());
    is_commanded(sim, "motor/0")
}

#[test]
fn neither_a_routine_move_nor_the_end_of_a_pause_ends_a_hold() {
    let pause = "stops = ['delegate']\n[[synchronizer]]\nname = 'pause'\nscope = ['crane/0']
        trips = [{ message = 'stop', default = { pause = 1 }, resume = 'resume' }]";
    for rules in ["resumes = ['drive']", pause] {
        let (mut sim, crane, _) = start_under(ActorDef::default(), rules);
        restore(&mut sim);
        assert!(!drives(&mut sim, crane) && !drives(&mut sim, crane) && !sim.latch(crane), "{rules}");
        assert!(sim.deliver(crane, &Resume, Terms::safety(secs(1))).is_delivered());
        assert!(drives(&mut sim, crane), "{rules}");
    }
}

#[test]
fn a_resume_by_a_timer_that_an_operator_has_asked_for_ends_a_hold() {
    for by_timer in [true, false] {
        let (mut sim, crane, _) = start(ActorDef::default());
        restore(&mut sim);
        assert!(sim.deliver(crane, &Horn { by_timer }, terms()).is_delivered());
        assert!(!by_timer || !drives(&mut sim, crane));
        sim.run_for(secs(1));
        assert!(drives(&mut sim, crane), "by a timer: {by_timer}");
    }
}

#[test]
fn the_end_of_a_pause_that_somebody_has_sent_ends_no_hold() {
    for follows_horn in [false, true] {
        let (mut sim, crane, _) = start(ActorDef::default());
        restore(&mut sim);
        assert!(!follows_horn || sim.deliver(crane, &Horn { by_timer: true }, terms()).is_delivered());
        assert!(sim.deliver(crane, &Stop { pause: 1 }, Terms::safety(secs(1))).is_delivered());
        sim.run_for(secs(2));
        assert!(!sim.latch(crane) && !drives(&mut sim, crane));
    }
}

#[test]
fn a_resume_in_a_group_ends_a_hold() {
    let (mut sim, crane, clerk) = start(ActorDef::default().handles::<Stop>().handles::<Resume>());
    restore(&mut sim);
    let group = || Group::atomic().with(clerk, &Resume).with(crane, &Delegate("motor/0".into()));
    // The clerk's resume commands the belt, which the crane's shard holds too.
    assert!(!sim.deliver_group(group(), terms()).is_delivered());
    assert!(sim.deliver(crane, &Delegate("motor/0".into()), terms()).is_delivered());
    assert!(!is_commanded(&mut sim, "motor/0"));
    free_belt(&mut sim, crane);
    assert!(sim.deliver(clerk, &Drive("screen".into()), terms()).is_delivered());
    assert!(!is_commanded(&mut sim, "screen"));
    assert!(sim.deliver_group(group(), terms()).is_delivered());
    assert!(sim.deliver(clerk, &Drive("screen".into()), terms()).is_delivered());
    assert!(is_commanded(&mut sim, "screen"));
}

#[derive(Serialize, Deserialize)]
struct QuietResume;
messages!(QuietResume = "Resume");

impl Handle<QuietResume> for Clerk {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: QuietResume, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

#[test]
fn a_resume_in_a_group_ends_no_other_members_hold() {
    let (mut sim, crane, clerk) = start(ActorDef::default().handles::<Stop>().handles::<QuietResume>());
    restore(&mut sim);
    let group = Group::atomic().with(clerk, &QuietResume).with(crane, &Delegate("motor/0".into()));
    assert!(sim.deliver_group(group, terms()).is_delivered());
    assert!(sim.deliver(clerk, &Drive("screen".into()), terms()).is_delivered());
    assert!(is_commanded(&mut sim, "screen") && !is_commanded(&mut sim, "motor/0"));
    assert!(!drives(&mut sim, crane));
}

fn free_belt(sim: &mut Simulation, crane: Addr<Crane>) {
    assert!(sim.deliver(crane, &Resume, Terms::safety(secs(1))).is_delivered());
    sim.run_for(secs(1));
}

#[test]
fn but_not_that_of_a_restore_which_comes_before_its_verdict() {
    for after in (0..16_000).step_by(500) {
        let (mut sim, crane, clerk) = start(ActorDef::default().handles::<Stop>().handles::<Resume>());
        restore(&mut sim);
        free_belt(&mut sim, crane);
        let group = Group::atomic().with(clerk, &Resume).with(crane, &Delegate("motor/0".into()));
        sim.session(|it| it.send_group(group, terms().unbatched())).unwrap();
        sim.run_for(micros(after));
        restore(&mut sim);
        assert!(sim.deliver(clerk, &Drive("screen".into()), terms()).is_delivered());
        assert!(!is_commanded(&mut sim, "screen"), "after {after} us");
    }
}

#[derive(Serialize, Deserialize)]
struct CapitalResume;
messages!(CapitalResume = "Resume");

impl Handle<CapitalResume> for Clerk {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: CapitalResume, cx: &mut Context<Self>) -> Handled {
        Handle::handle(self, Resume, cx)
    }
}

#[test]
fn a_resume_with_a_capital_ends_a_hold() {
    let (mut sim, crane, clerk) = start(ActorDef::default().handles::<Stop>().handles::<CapitalResume>());
    restore(&mut sim);
    assert!(sim.deliver(crane, &Resume, Terms::safety(secs(1))).is_delivered());
    sim.run_for(millis(200));
    assert!(sim.deliver(clerk, &CapitalResume, terms()).is_delivered() && is_commanded(&mut sim, "belt"));
}

/// Starts nodes with these entries, on the disks of the `earlier` ones.
fn start_with(entries: &str, earlier: Option<Simulation>) -> Simulation {
    let crane =
        ActorDef::<Crane>::default().handles::<Drive>().handles_safety::<Stop>().handles_safety::<Resume>();
    let mut sim = Simulation::new(&App::new().actor(crane), entries, "").unwrap();
    if let Some(mut earlier) = earlier {
        // A gateway that knew the new nodes' own logs would take the change of disks for a restore.
        let motors =
            Vec::from_iter((0..).map_while(|n| sim.directory().endpoint(&format!("motor/{n}")).ok()));
        motors.iter().for_each(|&motor| sim.session(|it| it.detach(motor)));
        sim.run_for(secs(1));
        let nodes = [0, 1, 2].map(NodeId);
        nodes.into_iter().for_each(|node| sim.world().cut_power(node));
        for node in nodes {
            earlier.world().cut_power(node);
            sim.world().replace_disk(node, earlier.world().copy_disk(node));
            sim.world().restart(node);
        }
        sim.run_for(secs(4));
        motors.iter().for_each(|&motor| sim.session(|it| it.attach(motor)));
    }
    sim.run_for(secs(4));
    sim
}

const ONE_CRANE: &str = "[[actors]]\ntype = 'crane'\ncount = 1\nequipment = true\nsets = ['quay']\n";
const MOTORS: &str = "[[endpoint]]\nname = 'motor'\neach = 'crane'\n";

#[test]
fn a_restore_holds_a_machine_whose_endpoint_comes_later() {
    for is_restored in [false, true] {
        let mut sim = start_with(ONE_CRANE, None);
        if is_restored {
            restore(&mut sim);
        }
        let mut sim = start_with(&[ONE_CRANE, MOTORS].concat(), Some(sim));
        let crane = sim.find("crane/0");
        assert_eq!(drives(&mut sim, crane), !is_restored);
    }
}

#[test]
fn a_machine_that_is_added_to_a_stopped_set_with_its_shards_first_endpoint_is_held() {
    for is_stopped in [false, true] {
        let before = ONE_CRANE.repeat(3);
        let mut sim = start_with(&before, None);
        let first = sim.find::<Crane>("crane/0");
        assert!(
            !is_stopped
                || sim.deliver(first, &Stop { pause: 999_999 }, Terms::safety(secs(1))).is_delivered()
        );
        let mut sim = start_with(&[&before, ONE_CRANE, ONE_CRANE, MOTORS].concat(), Some(sim));
        let added = sim.find::<Crane>("crane/4");
        assert_eq!(added.id().shard, sim.find::<Crane>("crane/1").id().shard);
        assert!(sim.deliver(added, &Drive("motor/4".into()), terms()).is_delivered());
        assert_eq!(is_commanded(&mut sim, "motor/4"), !is_stopped);
    }
}

#[test]
fn its_trips_resume_ends_a_spawned_actors_hold() {
    #[derive(Serialize, Deserialize)]
    struct Proceed;
    messages!(Proceed = "proceed");
    impl HandleSafety<Proceed> for Crane {
        const BUDGET: Duration = micros(30);
        fn handle(_: &mut bool, _: Proceed, _: &mut SafetyContext) -> Handled {
            Ok(())
        }
    }
    let crane = ActorDef::<Crane>::default().handles::<Drive>().handles::<Delegate>().spawnable();
    let crane = crane.handles_safety::<Stop>().handles_safety::<Proceed>();
    let app = App::new().actor(crane).actor(ActorDef::<Clerk>::default());
    let rules = "[[synchronizer]]\nname = 'brake'\nscope = ['crane']
        trips = [{ message = 'stop', default = { pause = 999999 }, resume = 'proceed' }]";
    let mut sim = Simulation::new(&app, ENTRIES, rules).unwrap();
    sim.run_for(secs(1));
    let crane = sim.find::<Crane>("crane/0");
    assert!(
        sim.deliver(crane, &Delegate("belt".into()), terms()).is_delivered()
            && is_commanded(&mut sim, "belt")
    );
    restore(&mut sim);
    let spawned = Address::Actor(ActorId { slot: tidegate::proto::FIRST_SPAWNED_SLOT, ..crane.id() });
    assert!(sim.deliver(crane, &Proceed, Terms::safety(secs(1))).is_delivered());
    for is_resumed in [false, true] {
        assert!(sim.deliver(spawned, &Drive("belt".into()), terms()).is_delivered());
        assert_eq!(is_commanded(&mut sim, "belt"), is_resumed);
        assert!(sim.deliver(spawned, &Proceed, Terms::safety(secs(1))).is_delivered());
    }
}
