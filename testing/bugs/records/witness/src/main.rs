//! One binary: a node (Tidegate's standard commands), `client SEED RATE MIX`, `wire` or `dump`.

mod actors;
mod client;
mod evidence;
mod load;
#[path = "../../stalls.rs"]
mod stalls;
mod wire;

fn main() -> std::process::ExitCode {
    let args: Vec<String> = std::env::args().skip(1).collect();
    if args.first().is_some_and(|role| role == "client" || role == "node") {
        std::thread::spawn(|| stalls::watch(evidence::record_stall));
    }
    match args.first().map(String::as_str) {
        Some("client") => client::run(args[1].parse().unwrap(), args[2].parse().unwrap(), &args[3]),
        Some("wire") => wire::run(),
        Some("dump") => client::dump(),
        _ => return tidegate::main(actors::app()),
    }
    std::process::ExitCode::SUCCESS
}
