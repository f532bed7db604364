//! Machines in zones, and the files that list them as they are bought, moved and retired.

use std::fmt::Write;

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, Error, prelude::*, testing::Simulation};

/// Three nodes each. The last has no actor at first.
pub(crate) const ZONES: [&str; 3] = ["north", "south", "east"];
/// The last one changes.
pub(crate) const SETS: [&str; 3] = ["quay", "yard", "gate"];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Machine {
    pub drives: u32,
}

/// Fails while the machine is stopped.
#[derive(Serialize, Deserialize)]
pub(crate) struct Drive;
/// The rules let it run only after a [`Permit`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Haul;
#[derive(Serialize, Deserialize)]
pub(crate) struct Permit;
/// One machine at a time may be in the lane.
#[derive(Serialize, Deserialize)]
pub(crate) struct Enter;
#[derive(Serialize, Deserialize)]
pub(crate) struct Leave;
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    Stop(String),
    Join(String),
}
#[derive(Serialize, Deserialize)]
pub(crate) struct Stop;
#[derive(Serialize, Deserialize)]
pub(crate) struct Resume;
messages!(
    Drive = "drive",
    Haul = "haul",
    Permit = "permit",
    Enter = "enter",
    Leave = "leave",
    Order = "order",
    Stop = "stop",
    Resume = "resume"
);

impl Actor for Machine {
    const NAME: &str = "machine";
    /// Whether it is stopped.
    type Latch = bool;
}

impl Handle<Drive> for Machine {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Drive, cx: &mut Context<Self>) -> Handled {
        self.drives += 1;
        if cx.latch()? { Err(Failure::new("it is stopped")) } else { Ok(()) }
    }
}

impl Handle<Order> for Machine {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> Handled {
        match order {
            Order::Stop(set) => {
                _ = cx.broadcast(cx.directory().set(&set)?, &Stop, Terms::safety(millis(100)))
            }
            Order::Join(set) => cx.join(cx.directory().set(&set)?)?,
        }
        Ok(())
    }
}

macro_rules! does_nothing_on {
    ($($message:ty),*) => {$(
        impl Handle<$message> for Machine {
            const BUDGET: Duration = micros(5);
            fn handle(&mut self, _: $message, _: &mut Context<Self>) -> Handled {
                Ok(())
            }
        }
    )*};
}
does_nothing_on!(Haul, Permit, Enter, Leave);

impl HandleSafety<Stop> for Machine {
    const BUDGET: Duration = micros(5);
    fn handle(is_stopped: &mut bool, stop: Stop, cx: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        cx.send(cx.own_endpoint("motor")?, &stop, Terms::safety(millis(100)));
        Ok(())
    }
}

impl HandleSafety<Resume> for Machine {
    const BUDGET: Duration = micros(5);
    fn handle(is_stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *is_stopped = false;
        Ok(())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Listed {
    pub zone: usize,
    pub set: usize,
    pub is_retired: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Fleet {
    pub machines: Vec<Listed>,
    /// Names the rule that holds every haul, and says whether that is shared.
    pub rule: u32,
}

impl Fleet {
    /// Each set has a machine in each of two zones.
    pub(crate) fn new() -> Self {
        Self {
            machines: (0..6).map(|at| Listed { zone: at % 2, set: at % 3, is_retired: false }).collect(),
            rule: 0,
        }
    }

    pub(crate) fn buy(&mut self, zone: usize, set: usize) {
        self.machines.push(Listed { zone, set, is_retired: false });
    }

    pub(crate) fn entries(&self) -> String {
        let mut text = String::new();
        for (number, &Listed { zone, set, is_retired }) in self.machines.iter().enumerate() {
            let (zone, set, retired) =
                (ZONES[zone], SETS[set], Vec::from_iter(is_retired.then(|| name(number))));
            _ = writeln!(text, "[[actors]]\ntype = 'machine'\ncount = 1\nequipment = true");
            _ = writeln!(text, "zone = '{zone}'\nsets = ['{set}']\nretired = {retired:?}");
        }
        text + "[[endpoint]]\nname = 'motor'\neach = 'machine'\n[[set]]\nname = 'gate'\nmembers = []\nmay_join = ['machine/0']\n"
    }

    pub(crate) fn rules(&self) -> String {
        format!(
            "[[synchronizer]]\nname = 'all'\nscope = ['machine']\n\
             trips = [{{ message = 'stop', resume = 'resume' }}]\n\
             [[synchronizer.interlock]]\nmessage = 'enter'\nafter = 'enter'\nuntil = 'leave'\nat_most = 1\nshared = true\n\
             [[synchronizer.requires]]\nname = 'rule-{}'\nmessage = 'haul'\nafter = 'permit'\nshared = {}\n",
            self.rule,
            self.rule % 2 == 1
        )
    }

    pub(crate) fn deployment(&self) -> Deployment {
        deploy(&self.entries(), &self.rules()).unwrap()
    }

    /// With `machine/0` in the lane, and every machine running.
    pub(crate) fn start(&self, seed: u64) -> Simulation {
        let mut sim = Simulation::of(&self.deployment(), seed);
        sim.run_for(secs(1));
        sim.broadcast(sim.set("gate"), &Resume, Terms::safety(millis(100)));
        assert!(sim.deliver(machine(&sim, 0), &Enter, Terms::control(secs(1))).is_delivered());
        sim
    }
}

pub(crate) fn nodes() -> String {
    let node = |at: usize| {
        format!(
            "[[node]]\nname = 'node-{at}'\naddress = '127.0.0.1:{}'\nzone = '{}'\n",
            1 + 3 * at,
            ZONES[at / 3]
        )
    };
    (0..9).map(node).collect()
}

pub(crate) fn deploy(entries: &str, rules: &str) -> Result<Deployment, Error> {
    deploy_file(&(nodes() + entries), rules)
}

pub(crate) fn deploy_file(file: &str, rules: &str) -> Result<Deployment, Error> {
    Deployment::new(ClusterFile::parse("fleet.toml", file)?.layout, &app(), rules)
}

pub(crate) fn app() -> App {
    let def = ActorDef::<Machine>::default()
        .handles::<Drive>()
        .handles::<Haul>()
        .handles::<Permit>()
        .handles::<Order>();
    let def = def.handles::<Enter>().handles::<Leave>().handles_safety::<Stop>().handles_safety::<Resume>();
    App::new().actor(def)
}

pub(crate) fn name(number: usize) -> String {
    format!("machine/{number}")
}

pub(crate) fn machine(sim: &Simulation, number: usize) -> Addr<Machine> {
    sim.find(&name(number))
}
