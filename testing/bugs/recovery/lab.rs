//! A small node program on the public API, for the scripts here. `rig.py` builds it.
use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

#[derive(Serialize, Deserialize)]
struct Add {
    id: u64,
}
#[derive(Serialize, Deserialize)]
struct Fill {
    count: u64,
}
#[derive(Serialize, Deserialize)]
struct Job;
#[derive(Serialize, Deserialize)]
struct Done;
#[derive(Serialize, Deserialize)]
struct Dump;
#[derive(Serialize, Deserialize)]
struct Dumped {
    ids: Vec<u64>,
    reports: Vec<String>,
}
/// Takes and keeps memory in pieces of this size, as a search that runs away does.
#[derive(Serialize, Deserialize)]
struct Grow {
    piece: usize,
    megabytes: usize,
}
#[derive(Serialize, Deserialize)]
struct Quit {
    raw: bool,
}
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Clear;
messages!(
    Add = "add",
    Fill = "fill",
    Job = "job",
    Done = "done",
    Dump = "dump",
    Dumped = "dumped",
    Grow = "grow",
    Quit = "quit",
    Stop = "stop",
    Clear = "clear"
);

#[derive(Default, Serialize, Deserialize)]
struct Desk {
    ids: Vec<u64>,
    reports: Vec<String>,
    pad: Vec<u64>,
}
impl Actor for Desk {
    const NAME: &str = "desk";
    type Latch = ();
    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.reports.push(format!("{:?}", report.outcome).chars().take(40).collect());
        Ok(())
    }
}
macro_rules! on {
    ($message:ty, |$me:pat_param, $it:pat_param, $cx:pat_param| $body:expr) => {
        impl Handle<$message> for Desk {
            const BUDGET: Duration = micros(200);
            fn handle(&mut self, $it: $message, $cx: &mut Context<Self>) -> Handled {
                let $me = self;
                $body;
                Ok(())
            }
        }
    };
}
unsafe extern "C" {
    fn syscall(number: i64, ...) -> i64;
}
const EXIT_GROUP: i64 = if cfg!(target_arch = "x86_64") { 231 } else { 94 };
on!(Add, |me, it, _| me.ids.push(it.id));
on!(Fill, |me, it, _| me.pad.extend((0..it.count).map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
on!(Job, |_, _, cx| cx.reply(&Done, Terms::normal(secs(1)).report_success())?);
on!(Dump, |me, _, cx| cx.answer(&Dumped { ids: me.ids.clone(), reports: me.reports.clone() })?);
on!(Grow, |_, it, _| {
    let mut kept = std::collections::LinkedList::new();
    (0..(it.megabytes.min(1200) << 20) / it.piece).for_each(|_| kept.push_back(vec![1_u8; it.piece]));
    std::hint::black_box(&kept);
});
on!(Quit, |_, it, _| if it.raw {
    unsafe {
        syscall(EXIT_GROUP, 7);
    }
} else {
    std::process::exit(7)
});

#[derive(Default, Serialize, Deserialize)]
enum Brake {
    #[default]
    Off,
    On,
}
#[derive(Default, Serialize, Deserialize)]
enum OtherBrake {
    #[default]
    Off,
    Slow,
    On,
}
macro_rules! crane {
    ($crane:ident, $latch:ident) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $crane;
        impl Actor for $crane {
            const NAME: &str = "crane";
            type Latch = $latch;
        }
        impl HandleSafety<Stop> for $crane {
            const BUDGET: Duration = micros(20);
            fn handle(brake: &mut $latch, _: Stop, _: &mut SafetyContext) -> Handled {
                *brake = $latch::On;
                Ok(())
            }
        }
        impl HandleSafety<Clear> for $crane {
            const BUDGET: Duration = micros(20);
            fn handle(brake: &mut $latch, _: Clear, _: &mut SafetyContext) -> Handled {
                *brake = $latch::Off;
                Ok(())
            }
        }
    };
}
crane!(Crane, Brake);
crane!(OtherCrane, OtherBrake);

const ENTRIES: &str = "[[actors]]\ntype = \"crane\"\ncount = 3\nequipment = true\n\n[[actors]]\ntype = \"desk\"\ncount = 3\n\n[[endpoint]]\nname = \"hoist\"\neach = \"crane\"\n";
const RULES: &str = "[[synchronizer]]\nname = \"brake\"\nscope = [\"crane\"]\ntrips = [{ message = \"stop\", resume = \"clear\" }]\n";

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let desk = ActorDef::<Desk>::default()
        .handles::<Add>()
        .handles::<Fill>()
        .handles::<Job>()
        .handles::<Dump>()
        .handles::<Grow>()
        .handles::<Quit>();
    let app = App::new().actor(desk).command::<Done>().command::<Dumped>().starter(ENTRIES, RULES);
    // OTHER_LATCH stands for a release that changes a type and not its version.
    tidegate::main(match std::env::var_os("OTHER_LATCH") {
        None => app.actor(ActorDef::<Crane>::default().handles_safety::<Stop>().handles_safety::<Clear>()),
        Some(_) => {
            app.actor(ActorDef::<OtherCrane>::default().handles_safety::<Stop>().handles_safety::<Clear>())
        }
    })
}
