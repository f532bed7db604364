//! Where rules, groups and faults meet the turns that the runtime owes, and what those turns send.

mod alarms;
mod limits;
mod origins;
mod owed;
mod site;
mod storm;
mod timers;
mod withdrawals;
