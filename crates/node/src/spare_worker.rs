//! The thread that runs stops while the system refuses the node any other.
//!
//! The I/O thread must not run them then, since no standby could take its place if one hung. If one hangs here, later
//! stops still trip their machines, and the other replicas take them over.

use std::sync::mpsc;

use tidegate_proto::Job;

use crate::{
    Error,
    sys::{Rank, spawn_for_jobs},
};

/// The thread ends when this is dropped.
pub(crate) struct SpareWorker(mpsc::Sender<Job>);

impl SpareWorker {
    pub(crate) fn start(run: impl Fn(Job) + Send + 'static) -> Result<Self, Error> {
        let (sender, jobs) = mpsc::channel();
        spawn_for_jobs("tidegate-spare", Rank::Urgent, || jobs.into_iter().for_each(run))?;
        Ok(Self(sender))
    }

    pub(crate) fn run(&self, job: Job) {
        self.0.send(job).expect("the thread outlives this");
    }
}
