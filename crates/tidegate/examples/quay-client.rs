//! Drives the `quay` example from outside. Run it in the directory where that cluster is up.

use serde::{Deserialize, Serialize};
use tidegate::{Address, Client, Signal, prelude::*};

#[derive(Serialize, Deserialize)]
struct Locked {
    container: String,
}
#[derive(Serialize, Deserialize)]
struct Lift {
    container: String,
}
#[derive(Serialize, Deserialize)]
struct Stop;
messages!(Locked = "locked", Lift = "lift", Stop = "stop");

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::open("cluster.toml", "keys/operator.key")?;
    let directory = client.directory();
    let crane = Address::Actor(directory.actor("crane/0")?);

    let mut hoist = client.attach(directory.endpoint("hoist/0")?).silence_after(secs(1));
    hoist.blocking_attached()?;
    let gateway = std::thread::spawn(move || {
        while let Ok(signal) = hoist.blocking_next() {
            match signal {
                Signal::Command(command) => println!("hoist/0 gets {:?}", command.json()),
                Signal::Silence => break,
                _ => println!("hoist/0 brakes"),
            }
        }
        println!("hoist/0 hears nothing, and brakes");
        hoist.leave();
    });

    for (container, pause) in [("fresh", 0), ("stale", 200)] {
        let terms = Terms::control(millis(100));
        client.send(crane, &Locked { container: container.into() }, terms)?;
        std::thread::sleep(millis(pause));
        let lift = client.send(crane, &Lift { container: container.into() }, terms)?;
        println!("{container} lift: {:?}", lift.blocking_outcome().outcome);
    }

    for report in
        client.broadcast(directory.set("quay")?, &Stop, Terms::safety(millis(20)))?.blocking_outcomes()
    {
        println!("stop at {}: {:?}", directory.name(report.to).unwrap_or_default(), report.outcome);
    }
    gateway.join().map_err(|_| "the gateway panicked".into())
}
