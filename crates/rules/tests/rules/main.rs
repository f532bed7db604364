//! Files compiled, then evaluated without a cluster.

mod forms;
mod histories;
mod rejections;
mod trips;
mod yard;
