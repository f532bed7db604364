//! A client that connects, sends, disconnects with messages on their way, and goes on sending.

use super::{Load, Senders, perform, read, sleep, timetable};
use crate::clock::{MS, SECOND, Stamp, now};
use crate::mix::{Mix, SENDERS};
use crate::record::{Event, record};
use crate::site::Site;
use crate::stalls;
use async_executor::LocalExecutor;
use futures_lite::future::or;
use std::rc::Rc;
use tidegate::{Client, ClusterFile, Grant, Priority};

/// How long a wait may go on after the connection before it is given up.
const ENDLESS: i64 = 3 * SECOND;

impl Load {
    pub(super) fn visit(&self, began: Stamp) -> anyhow::Result<()> {
        let file = ClusterFile::load(&self.cluster)?;
        record(&Event::Began { at: now(), hoists: Vec::new(), actors: Vec::new() });
        let tasks = LocalExecutor::new();
        tasks.spawn(stalls::watch()).detach();
        async_io::block_on(tasks.run(async {
            for connection in (0..).take_while(|_| now().ns - began.ns < (self.seconds - 1) * SECOND) {
                let may_stop = fastrand::u8(..3) > 0;
                let priority = if may_stop { Priority::Safety } else { Priority::Control };
                let key = self.key(&file, Grant { priority, ..Grant::everything() })?;
                match Client::connect(&file.layout, key).await {
                    Err(tidegate::Error::Unreachable(_)) => sleep(100 * MS).await,
                    connected => {
                        record(&Event::Connected { may_stop });
                        self.stay(Rc::new(Senders::new(connected?, connection)), &tasks, began).await?;
                    }
                }
            }
            record(&Event::Ended { at: now() });
            Ok(())
        }))
    }

    async fn stay(
        &self,
        senders: Rc<Senders>,
        tasks: &LocalExecutor<'_>,
        began: Stamp,
    ) -> anyhow::Result<()> {
        let end = began.ns + self.seconds * SECOND;
        let mix = Mix::even(Site::of(senders.client.directory()));
        let listen = |sender| {
            let senders = senders.clone();
            tasks.spawn(async move { senders.listen(sender).await })
        };
        let mut waits: Vec<_> = (0..SENDERS).map(listen).collect();
        let mut pending = Vec::new();
        let mut start = |scripts| {
            // The loads time their closing reads from the end, and cannot wait for this process.
            for step in (0..scripts).filter(|_| now().ns < end).flat_map(|_| timetable(mix.script())) {
                let senders = senders.clone();
                pending.push(tasks.spawn(async move { perform(&senders, step).await }));
            }
        };
        for _ in 0..fastrand::u8(..20) {
            start(1);
            self.pause().await;
        }
        start(5);
        let (asker, flusher) = (senders.client.clone(), senders.client.clone());
        waits.push(tasks.spawn(async move { _ = read(&asker, mix.actor(), None).await }));
        waits.push(tasks.spawn(async move { flusher.flush().await }));
        sleep(fastrand::i64(0..15 * MS)).await;
        senders.client.disconnect()?;
        record(&Event::Disconnected);
        let from = now();
        let ended = async {
            for wait in waits {
                wait.await;
            }
        };
        or(ended, sleep(ENDLESS)).await;
        record(&Event::Lingered { from, to: now() });
        start(1);
        for task in pending {
            task.await;
        }
        Ok(())
    }
}
