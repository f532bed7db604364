//! Cranes that send their gateways what they are told to, and gateways that can hang or die.

mod stops;
mod tandems;

use std::{cell::RefCell, rc::Rc};

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, Grant, Priority, prelude::*, testing::Simulation};
use tidegate_proto::{ActorId, Address, Client, ClientId, EndpointId, Instant, Kind, Order, name_hash};

const ENDPOINTS: [&str; 4] = ["hoist/0", "hoist/1", "hoist/2", "belt"];

#[derive(Default, Serialize, Deserialize)]
struct Crane {
    turns: u32,
}

/// Has a crane send commands. `Halt` is a stop, `Go` a resume, and `Alert` a stop with a safety handler.
#[derive(Serialize, Deserialize)]
struct Work(Vec<Command>);
#[derive(Serialize, Deserialize)]
struct Halt(Vec<Command>);
#[derive(Serialize, Deserialize)]
struct Go(Vec<Command>);
#[derive(Serialize, Deserialize)]
struct Alert(Vec<Command>);
#[derive(Serialize, Deserialize)]
struct Beat {}
#[derive(Serialize, Deserialize)]
struct Lift {}
#[derive(Serialize, Deserialize)]
struct Lower {}
#[derive(Default, Serialize, Deserialize)]
struct Stop {
    #[serde(default)]
    why: String,
}
messages!(Work = "work", Halt = "halt", Go = "go", Alert = "alert", Beat = "beat");
messages!(Lift = "lift", Lower = "lower", Stop = "stop");

/// For the endpoint of this name.
#[derive(Clone, Serialize, Deserialize)]
enum Command {
    /// With a release time in milliseconds.
    Lift(String, u64),
    Lower(String),
    /// A `Beat`, at this priority.
    Note(String, Priority),
    /// With a release time, and a text of this length.
    Stop(String, u64, usize),
}

fn lift(to: &str) -> Vec<Command> {
    vec![Command::Lift(to.into(), 0)]
}

macro_rules! send_all {
    ($commands:expr, $cx:ident) => {{
        let terms = |release| Terms::control(secs(5)).release(millis(release));
        for command in $commands {
            match command {
                Command::Lift(to, at) => $cx.send($cx.directory().endpoint(&to)?, &Lift {}, terms(at)),
                Command::Lower(to) => $cx.send($cx.directory().endpoint(&to)?, &Lower {}, terms(0)),
                Command::Note(to, priority) => {
                    $cx.send($cx.directory().endpoint(&to)?, &Beat {}, Terms::new(priority, secs(5)))
                }
                Command::Stop(to, at, length) => {
                    $cx.send($cx.directory().endpoint(&to)?, &Stop { why: "x".repeat(length) }, terms(at))
                }
            };
        }
        Ok(())
    }};
}

macro_rules! ordinary {
    ($($message:ident),*) => {$(
        impl Handle<$message> for Crane {
            const BUDGET: Duration = micros(30);
            fn handle(&mut self, $message(commands): $message, cx: &mut Context<Self>) -> Handled {
                self.turns += 1;
                send_all!(commands, cx)
            }
        }
    )*};
}
ordinary!(Work, Halt, Go);

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = ();
}

impl Handle<Beat> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Beat, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl HandleSafety<Alert> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(_: &mut (), Alert(commands): Alert, cx: &mut SafetyContext) -> Handled {
        send_all!(commands, cx)
    }
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(_: &mut (), _: Stop, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

impl HandleSafety<Lower> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(_: &mut (), _: Lower, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

#[derive(Default)]
struct Program {
    is_hung: bool,
    taken: Vec<&'static str>,
}

/// Cranes 0 and 2 share a shard in a zone of nodes 0 to 2, and crane 1 is in a zone of nodes 3 to 5. All may command the belt.
struct Quay {
    sim: Simulation,
    cranes: [Addr<Crane>; 3],
    gateways: Vec<(ClientId, Rc<RefCell<Program>>)>,
}

impl Quay {
    /// The `rules` are for every crane.
    fn new(rules: &str) -> Self {
        let node =
            |n| format!("{{ name = 'n{n}', address = '127.0.0.1:{}', zone = 'z{}' }},", 1 + 3 * n, n / 3);
        let crane = |n| format!("{{ type = 'crane', count = 1, equipment = true, node = 'n{n}' }},");
        let file = format!(
            "node = [{}]\nactors = [{}]
             endpoint = [{{ name = 'hoist', each = 'crane' }}, {{ name = 'belt', from = ['crane'] }}]",
            String::from_iter((0..6).map(node)),
            [0, 3, 0].map(crane).concat()
        );
        let crane = ActorDef::<Crane>::default().handles::<Work>().handles::<Halt>().handles::<Go>();
        let crane = crane.handles::<Beat>().handles_safety::<Alert>().handles_safety::<Stop>();
        let app = App::new().actor(crane.handles_safety::<Lower>());
        let mut file_of_rules = "stops = ['halt', 'alert']\nresumes = ['go']\n".to_owned();
        if !rules.is_empty() {
            file_of_rules += &crate::site::synchronizer("quay", "crane", rules);
        }
        let layout = ClusterFile::parse("cluster.toml", &file).unwrap().layout;
        let mut sim = Simulation::of(&Deployment::new(layout, &app, &file_of_rules).unwrap(), 0);
        sim.dismiss_operator();
        let cranes = [0, 1, 2].map(|number| sim.find(&format!("crane/{number}")));
        let gateways = ENDPOINTS.map(|name| attach(&mut sim, name)).into();
        sim.run_for(secs(3));
        let mut quay = Self { sim, cranes, gateways };
        ENDPOINTS.into_iter().for_each(|name| _ = quay.taken(name));
        quay
    }

    fn gateway(&self, name: &str) -> &(ClientId, Rc<RefCell<Program>>) {
        &self.gateways[ENDPOINTS.iter().position(|&it| it == name).unwrap()]
    }

    fn set_hung(&mut self, name: &str, is_hung: bool) {
        let (client, program) = self.gateway(name).clone();
        program.borrow_mut().is_hung = is_hung;
        self.sim.world().with_client(client, |_, _| {});
    }

    /// The kinds of the commands that its program has taken since the last call, and "go safe" for any other signal.
    fn taken(&mut self, name: &str) -> Vec<&'static str> {
        std::mem::take(&mut self.gateway(name).1.borrow_mut().taken)
    }

    fn work(&mut self, crane: usize, commands: Vec<Command>) {
        assert!(
            self.sim.deliver(self.cranes[crane], &Work(commands), Terms::control(millis(200))).is_delivered()
        );
    }

    fn park(&mut self, crane: usize) {
        let ActorId { shard, slot } = self.cranes[crane].id();
        let operator = self.sim.world().add_client(Grant::everything());
        self.sim.run_for(secs(1));
        self.sim.world().with_client(operator, |it, now| it.order(now, shard, Order::Park(slot)));
        self.sim.run_for(secs(1));
        ENDPOINTS.into_iter().for_each(|name| _ = self.taken(name));
    }

    fn restart_zone(&mut self, zone: u32) {
        let nodes = [0, 1, 2].map(|it| tidegate::NodeId(zone * 3 + it));
        nodes.into_iter().for_each(|node| self.sim.world().cut_power(node));
        nodes.into_iter().for_each(|node| self.sim.world().restart(node));
        self.sim.run_for(secs(4));
        ENDPOINTS.into_iter().for_each(|name| _ = self.taken(name));
    }
}

fn endpoint(sim: &Simulation, name: &str) -> EndpointId {
    let Address::Endpoint(id) = sim.directory().endpoint(name).unwrap().into() else { unreachable!() };
    id
}

fn attach(sim: &mut Simulation, name: &str) -> (ClientId, Rc<RefCell<Program>>) {
    let (id, program) = (endpoint(sim, name), Rc::<RefCell<Program>>::default());
    let own = program.clone();
    let client =
        sim.world().add_driven_client(Grant::everything(), move |client: &mut Client, now: Instant| {
            let mut own = own.borrow_mut();
            while let Some(signal) =
                (!own.is_hung).then(|| client.take_signal(now, Address::Endpoint(id))).flatten()
            {
                let tidegate_proto::Signal::Command(command) = signal else {
                    own.taken.push("go safe");
                    continue;
                };
                own.taken.extend(
                    ["lift", "lower", "stop"].into_iter().find(|it| Kind(name_hash(it)) == command.kind),
                );
            }
            Instant::NEVER
        });
    sim.world().with_client(client, |client, now| client.attach(now, id));
    (client, program)
}
