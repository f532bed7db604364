//! What became of a send.

use std::{ffi::c_char, ptr, sync::Arc};

use tidegate::{Broadcast, Client, Outcome, Reason, Report, plain::PlainReport};

use self::{tidegate_outcome::*, tidegate_stage::*};
use crate::{
    arguments::{Timeout, output},
    client::Connection,
    handles::{self, Object},
    own::{Own, with_own},
    status::{call, invalid},
    texts::Texts,
    tidegate_status, tidegate_ticket,
};

pub(crate) struct Open {
    pub sent: Broadcast,
    pub client: Arc<Connection>,
}

impl Object for Open {
    const NAME: &str = "ticket";
}

/// How far `tidegate_wait` waits, for every recipient.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum tidegate_stage {
    /// Until it is accepted, or whatever comes in its place.
    TIDEGATE_UNTIL_ACCEPTED = 1,
    /// Until it is delivered, refused, missed or unconfirmed: by its deadline, 0.2% of that, and the report bound.
    TIDEGATE_UNTIL_OUTCOME = 2,
    /// The same, and until what is unconfirmed has settled.
    TIDEGATE_UNTIL_SETTLED = 3,
}

#[repr(C)]
#[derive(Clone, Copy)]
pub enum tidegate_outcome {
    /// It ran in time or not at all, and can no longer start. Go safe, and do not blindly send it again.
    TIDEGATE_UNCONFIRMED = 0,
    /// Not accepted, and can never be delivered.
    TIDEGATE_REFUSED = 1,
    /// Was not delivered and never will be.
    TIDEGATE_MISSED = 2,
    /// Time is reserved for it, and it is synced on two nodes.
    TIDEGATE_ACCEPTED = 3,
    /// Its turn ran inside its window, and counts.
    TIDEGATE_DELIVERED = 4,
}

/// What became of one message. No text is null.
#[repr(C)]
pub struct tidegate_report {
    pub outcome: tidegate_outcome,
    /// Whether no further report follows.
    pub is_final: bool,
    /// The recipient. For a group that failed, the member that caused it, if one did.
    pub to: *const c_char,
    /// Why it was refused or missed, as a name such as "overloaded" or "constraint". Otherwise empty.
    pub reason: *const c_char,
    /// The same in words.
    pub detail: *const c_char,
    /// When to try again after "overloaded", "id_pending" or "ids_full". Otherwise 0.
    pub retry_after_us: i64,
    /// The least time from a delivered message's turn to the arrival of this report. Otherwise 0.
    pub age_least_us: i64,
    /// The most.
    pub age_most_us: i64,
}

impl tidegate_report {
    fn new(report: &Report, client: &Client, texts: &mut Texts) -> Self {
        let plain = PlainReport::new(report, client.directory());
        let (outcome, (least, most)) = match report.outcome {
            Outcome::Accepted => (TIDEGATE_ACCEPTED, (0, 0)),
            Outcome::Delivered(age) => (TIDEGATE_DELIVERED, (age.least.0, age.most.0)),
            Outcome::Refused(_) => (TIDEGATE_REFUSED, (0, 0)),
            Outcome::Missed(_) => (TIDEGATE_MISSED, (0, 0)),
            Outcome::Unconfirmed { .. } => (TIDEGATE_UNCONFIRMED, (0, 0)),
        };
        Self {
            outcome,
            is_final: plain.is_final,
            to: texts.lend(&plain.to),
            reason: texts.lend(plain.reason.unwrap_or_default()),
            detail: texts.lend(&plain.detail.unwrap_or_default()),
            retry_after_us: report
                .failure()
                .and_then(Reason::retry_after)
                .map_or(0, |it| (it.0 + 999) / 1000),
            age_least_us: least.div_euclid(1000),
            age_most_us: (most + 999) / 1000,
        }
    }
}

/// Waits for a send's reports: one for a message or a group, and one for each member of a broadcast. `stage` is a
/// `tidegate_stage`. The reports last until the same thread next calls this.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_wait(
    ticket: tidegate_ticket,
    stage: u32,
    timeout_us: i64,
    reports: *mut *const tidegate_report,
    count: *mut usize,
) -> tidegate_status {
    call(|| {
        let (count, reports) =
            unsafe { (output("count", count, 0), output("reports", reports, ptr::null())) };
        let (count, reports, timeout) = (count?, reports?, Timeout::after(timeout_us)?);
        let Open { sent, client } = &*handles::get(ticket.id)?;
        let found = match stage {
            _ if stage == TIDEGATE_UNTIL_ACCEPTED as u32 => timeout.wait(sent.acceptances()),
            _ if stage == TIDEGATE_UNTIL_OUTCOME as u32 => timeout.wait(sent.outcomes()),
            _ if stage == TIDEGATE_UNTIL_SETTLED as u32 => timeout.wait(sent.settled()),
            _ => Err(invalid(format_args!("{stage} is no stage"))),
        }?;
        with_own(|Own { reports: (lent, texts), .. }| {
            texts.clear();
            *lent = found.iter().map(|report| tidegate_report::new(report, client, texts)).collect();
            (*reports, *count) = (lent.as_ptr(), lent.len());
        });
        Ok(())
    })
}

/// Waits until every recipient's gateway has been handed this stop as a trip, and names the recipients of which that
/// is not known by the deadline. That is all of them, unless the rules declare the trip. The names last until the
/// same thread next calls this.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_not_braked(
    ticket: tidegate_ticket,
    timeout_us: i64,
    names: *mut *const *const c_char,
    count: *mut usize,
) -> tidegate_status {
    call(|| {
        let (count, names) = unsafe { (output("count", count, 0), output("names", names, ptr::null())) };
        let (count, names, timeout) = (count?, names?, Timeout::after(timeout_us)?);
        let Open { sent, client } = &*handles::get(ticket.id)?;
        let found = timeout.wait(sent.not_braked())?;
        with_own(|Own { names: (lent, texts), .. }| {
            texts.clear();
            let name = |to| client.directory().name(to).unwrap_or_default();
            *lent = found.into_iter().map(|to| texts.lend(name(to))).collect();
            (*names, *count) = (lent.as_ptr(), lent.len());
        });
        Ok(())
    })
}

/// Frees a ticket. That does not cancel its send.
#[unsafe(no_mangle)]
pub extern "C" fn tidegate_release(ticket: tidegate_ticket) -> tidegate_status {
    call(|| handles::remove::<Open>(ticket.id).map(drop))
}
