//! Sends. None waits, and a refusal comes through the ticket.

use std::ffi::c_char;

use tidegate::{Address, Broadcast, CodecError, Directory, Group, Json, Priority, Sender, Terms};

use self::{tidegate_group::*, tidegate_priority::*};
use crate::{
    arguments::{duration, items, output, text},
    client::Connection,
    handles,
    reports::Open,
    status::{Result, call, invalid},
    tidegate_client, tidegate_status, tidegate_ticket,
};

/// Far above what a cluster takes, and far below a negative count.
const MEMBERS_MAX: usize = 1 << 16;

/// Priority decides who is refused, and the deadline who runs next.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum tidegate_priority {
    TIDEGATE_SAFETY = 1,
    TIDEGATE_CONTROL = 2,
    TIDEGATE_NORMAL = 3,
    TIDEGATE_BULK = 4,
}

#[repr(C)]
#[derive(Clone, Copy)]
pub enum tidegate_group {
    /// Either every member's turn counts or none does.
    TIDEGATE_ATOMIC = 1,
    /// Atomic, and each member's turn ends before the next one's starts.
    TIDEGATE_ORDERED = 2,
}

/// When and how urgently to deliver. The first two have no default.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct tidegate_terms {
    /// A `tidegate_priority`.
    pub priority: u32,
    /// The deadline, from the call.
    pub within_us: i64,
    /// Not to be delivered earlier than this.
    pub release_us: i64,
    /// Counts as sent this much earlier, such as when a sensor was read.
    pub backdate_us: i64,
}

/// One message of a group, with the arguments of `tidegate_send`.
#[repr(C)]
pub struct tidegate_member {
    pub to: *const c_char,
    pub kind: *const c_char,
    pub json: *const c_char,
}

impl tidegate_terms {
    fn read(self) -> Result<Terms> {
        let priorities = [
            (TIDEGATE_SAFETY, Priority::Safety),
            (TIDEGATE_CONTROL, Priority::Control),
            (TIDEGATE_NORMAL, Priority::Normal),
            (TIDEGATE_BULK, Priority::Bulk),
        ];
        let found = priorities.into_iter().find(|(number, _)| *number as u32 == self.priority);
        let (_, priority) = found.ok_or_else(|| invalid(format_args!("{} is no priority", self.priority)))?;
        if self.within_us == 0 {
            return Err(invalid("`within_us` is 0, and every message needs a deadline"));
        }
        Ok(Terms::new(priority, duration("within_us", self.within_us)?)
            .release(duration("release_us", self.release_us)?)
            .backdate(duration("backdate_us", self.backdate_us)?))
    }
}

unsafe fn message<'a>(kind: *const c_char, json: *const c_char) -> Result<Json<'a>> {
    let json = if json.is_null() { "null" } else { unsafe { text("json", json) }? };
    Ok(Json { kind: unsafe { text("kind", kind) }?, text: json })
}

unsafe fn post<T: Into<Broadcast>>(
    client: tidegate_client,
    terms: tidegate_terms,
    ticket: *mut tidegate_ticket,
    send: impl FnOnce(&Sender, &Directory, Terms) -> Result<std::result::Result<T, CodecError>>,
) -> tidegate_status {
    call(|| {
        let ticket = (!ticket.is_null()).then(|| unsafe { output("ticket", ticket, Default::default()) });
        let (ticket, connection) = (ticket.transpose()?, handles::get::<Connection>(client.id)?);
        let (sender, _open) = (connection.timed_from_now(), connection.open.read());
        // It may have been closed meanwhile.
        handles::get::<Connection>(client.id)?;
        let sent = send(&sender, connection.directory(), terms.read()?)?.map_err(invalid)?.into();
        if handles::get::<Connection>(client.id).is_err() && connection.has_ended() {
            return Err(invalid("the client was closed during the call, and its timeout ran out"));
        } else if let Some(ticket) = ticket {
            // A close that has timed out releases every ticket, but the send has been made.
            let open = Open { sent, client: connection.clone() };
            ticket.id = handles::insert(Some(client), open).unwrap_or_default();
        }
        Ok(())
    })
}

/// Sends a message to an actor such as "crane/0", and does not wait. A client's messages to one actor are delivered
/// in the order of sending. `json` is null for a message with no fields. `ticket` is null if no outcome is wanted.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_send(
    client: tidegate_client,
    to: *const c_char,
    kind: *const c_char,
    json: *const c_char,
    terms: tidegate_terms,
    ticket: *mut tidegate_ticket,
) -> tidegate_status {
    unsafe {
        post(client, terms, ticket, |sender, directory, terms| {
            let to = Address::Actor(directory.any_actor(text("to", to)?)?);
            Ok(sender.send_json(to, message(kind, json)?, terms))
        })
    }
}

/// Like `tidegate_send`, under an id of up to 256 bytes. It is safe to send again until it is delivered, even after a
/// crash: a repeat to the same actor under the same key's name gets the first outcome, and never runs again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_send_with_id(
    client: tidegate_client,
    id: *const c_char,
    to: *const c_char,
    kind: *const c_char,
    json: *const c_char,
    terms: tidegate_terms,
    ticket: *mut tidegate_ticket,
) -> tidegate_status {
    unsafe {
        post(client, terms, ticket, |sender, directory, terms| {
            let to = Address::Actor(directory.any_actor(text("to", to)?)?);
            Ok(sender.send_json_with_id(text("id", id)?, to, message(kind, json)?, terms))
        })
    }
}

/// Sends a message to each member of a set. Each has its own outcome, and none holds back another.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_broadcast(
    client: tidegate_client,
    set: *const c_char,
    kind: *const c_char,
    json: *const c_char,
    terms: tidegate_terms,
    ticket: *mut tidegate_ticket,
) -> tidegate_status {
    unsafe {
        post(client, terms, ticket, |sender, directory, terms| {
            let set = directory.set(text("set", set)?)?;
            Ok(sender.broadcast_json(set, message(kind, json)?, terms))
        })
    }
}

/// Sends messages to distinct actors, which are delivered whole or not at all. They have one outcome.
/// `group` is a `tidegate_group`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_send_group(
    client: tidegate_client,
    group: u32,
    members: *const tidegate_member,
    count: usize,
    terms: tidegate_terms,
    ticket: *mut tidegate_ticket,
) -> tidegate_status {
    unsafe {
        post(client, terms, ticket, |sender, directory, terms| {
            let mut group = match group {
                _ if group == TIDEGATE_ATOMIC as u32 => Group::atomic(),
                _ if group == TIDEGATE_ORDERED as u32 => Group::ordered(),
                _ => return Err(invalid(format_args!("{group} is no kind of group"))),
            };
            if !(1..=MEMBERS_MAX).contains(&count) {
                return Err(invalid(format_args!("`count` must be from 1 to {MEMBERS_MAX}, not {count}")));
            }
            for member in items("members", members, count)? {
                let to = directory.any_actor(text("to", member.to)?)?;
                group = group.with_json(to, message(member.kind, member.json)?);
            }
            Ok(sender.send_group(group, terms))
        })
    }
}
