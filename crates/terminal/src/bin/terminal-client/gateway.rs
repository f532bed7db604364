//! Gateways of simulated machines, whose moves take no time. Each prints a line when it moves or brakes.

use std::{thread, time::UNIX_EPOCH};

use anyhow::{Result, anyhow};
use signal_hook::{consts::SIGTERM, iterator::Signals};
use terminal::{messages::*, soon};
use tidegate::{Address, Attachment, Client, Signal, prelude::*};

pub(crate) fn run(client: &Client, machines: &[String]) -> Result<()> {
    let (mut sigterm, mut leavers) = (Signals::new([SIGTERM])?, Vec::new());
    thread::scope(|scope| -> Result<()> {
        let mut attachments = Vec::new();
        for name in machines {
            let endpoint = name.replace("crane", "hoist").replace("carrier", "drive");
            let attachment = client.attach(client.directory().endpoint(&endpoint)?).silence_after(secs(1));
            leavers.push(attachment.leaver());
            attachments.push((name, attachment));
        }
        // Only a planned end leaves. After any other, the machines need a resume.
        thread::spawn(move || sigterm.forever().next().map(|_| leavers.iter().for_each(|it| it.leave())));
        let threads = attachments.into_iter().map(|(name, it)| scope.spawn(|| serve(client, name, it)));
        Vec::from_iter(threads).into_iter().try_for_each(|it| it.join().map_err(|_| anyhow!("a panic"))?)
    })?;
    Ok(client.disconnect()?)
}

fn serve(client: &Client, name: &str, mut attachment: Attachment) -> Result<()> {
    let (actor, sender) = (Address::Actor(client.directory().actor(name)?), client.new_sender());
    let say =
        |what: &str| println!("{:.4} {name} {what}", UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
    // An actor repeats a command until it hears of its end. A real machine sees that it is already there.
    let mut last_job = None;
    while let Ok(signal) = attachment.blocking_next() {
        match signal {
            Signal::Command(command) if client.time_left(&command).is_some() => {
                let lift = command.message().map(|Lift { job }| job);
                if let Some(job) = lift.or_else(|| command.message().map(|Drive { job }| job)) {
                    if last_job.replace(job) != Some(job) {
                        say(&format!("moved {job}"));
                    }
                    sender.send(actor, &Done { job }, soon())?;
                } else if let Some(Lock { job }) = command.message() {
                    sender.send(actor, &Locked { job }, soon())?;
                } else {
                    say("braked unknown");
                }
            }
            Signal::Command(_) => say("braked expired"),
            Signal::Silence => say("braked idle"),
            Signal::Trip(_) => say("braked trip"),
            _ => say("braked safe"),
        }
    }
    say("braked detached");
    Ok(())
}
