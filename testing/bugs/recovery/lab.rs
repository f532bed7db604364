//! The program of one-message-ends-all-nodes.py.
use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

#[derive(Serialize, Deserialize)]
struct Add {
    id: u64,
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
    by_shell: bool,
}
/// Ends the process or the thread after some work, as a library might that meets an error.
#[derive(Serialize, Deserialize)]
struct GiveUp {
    how: String,
    after_ms: u64,
}
#[derive(Serialize, Deserialize)]
struct Stop;
messages!(Add = "add", Grow = "grow", Quit = "quit", GiveUp = "give-up", Stop = "stop");

#[derive(Default, Serialize, Deserialize)]
struct Desk {
    ids: Vec<u64>,
}
impl Actor for Desk {
    const NAME: &str = "desk";
    type Latch = ();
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
    safe fn exit(code: i32) -> !;
    safe fn _exit(code: i32) -> !;
    fn pthread_exit(value: usize) -> !;
}
const EXIT_THREAD: i64 = if cfg!(target_arch = "x86_64") { 60 } else { 93 };
const EXIT_GROUP: i64 = if cfg!(target_arch = "x86_64") { 231 } else { 94 };
on!(Add, |me, it, _| me.ids.push(it.id));
on!(Grow, |_, it, _| {
    let mut kept = std::collections::LinkedList::new();
    (0..(it.megabytes.min(1200) << 20) / it.piece).for_each(|_| kept.push_back(vec![1_u8; it.piece]));
    std::hint::black_box(&kept);
});
on!(Quit, |_, it, _| if it.by_shell {
    _ = std::process::Command::new("sh").args(["-c", "kill -9 $PPID"]).status();
} else if it.raw {
    unsafe {
        syscall(EXIT_GROUP, 7);
    }
} else {
    std::process::exit(7)
});
on!(GiveUp, |_, it, _| {
    eprintln!("the handler runs");
    std::thread::sleep(millis(it.after_ms));
    match &*it.how {
        "rust" => std::process::exit(7),
        "exit" => exit(7),
        "_exit" => _exit(7),
        "abort" => std::process::abort(),
        "pthread_exit" => unsafe { pthread_exit(0) },
        "thread" => _ = unsafe { syscall(EXIT_THREAD, 0) },
        how => panic!("no such way: {how}"),
    }
});

#[derive(Default, Serialize, Deserialize)]
struct Crane;
impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = bool;
}
impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(is_stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        Ok(())
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let desk =
        ActorDef::<Desk>::default().handles::<Add>().handles::<Grow>().handles::<Quit>().handles::<GiveUp>();
    tidegate::main(App::new().actor(desk).actor(ActorDef::<Crane>::default().handles_safety::<Stop>()))
}
