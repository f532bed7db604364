//! The numbers by which C names objects. None is used twice, so a stale one names nothing.

use std::{
    any::Any,
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use parking_lot::{Mutex, MutexGuard};

use crate::status::{Result, invalid};

/// A connection to a cluster.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct tidegate_client {
    pub id: u64,
}

/// A machine for which this program is the gateway.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct tidegate_endpoint {
    pub id: u64,
}

/// A send whose outcomes can be waited for.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct tidegate_ticket {
    pub id: u64,
}

/// What a handle can name.
pub(crate) trait Object: Any + Send + Sync {
    const NAME: &str;
}

struct Entry {
    client: u64,
    object: Arc<dyn Any + Send + Sync>,
}

/// No object is dropped or waited for under its lock.
struct Table {
    last: u64,
    entries: BTreeMap<u64, Entry>,
}

fn table() -> Result<MutexGuard<'static, Table>> {
    static TABLE: Mutex<Table> = Mutex::new(Table { last: 0, entries: BTreeMap::new() });
    check_process().map(|()| TABLE.lock())
}

/// A forked child has none of the library's threads, and its locks may be held for ever.
pub(crate) fn check_process() -> Result<()> {
    static OWNER: OnceLock<u32> = OnceLock::new();
    let process = std::process::id();
    if *OWNER.get_or_init(|| process) == process {
        return Ok(());
    }
    Err(invalid("the library cannot be used after a fork; fork before the first call"))
}

/// The object belongs to `client`, or is one.
pub(crate) fn insert<T: Object>(client: Option<tidegate_client>, object: T) -> Result<u64> {
    let mut table = table()?;
    if client.is_some_and(|client| !table.entries.contains_key(&client.id)) {
        return Err(invalid("the client was closed during the call"));
    }
    table.last += 1;
    let id = table.last;
    table
        .entries
        .insert(id, Entry { client: client.map_or(id, |client| client.id), object: Arc::new(object) });
    Ok(id)
}

impl Table {
    fn get<T: Object>(&self, id: u64) -> Result<Arc<T>> {
        let found = self.entries.get(&id).filter(|entry| entry.object.is::<T>());
        let found = found.and_then(|entry| entry.object.clone().downcast().ok());
        found.ok_or_else(|| invalid(format_args!("the handle {id} is not an open {}", T::NAME)))
    }
}

pub(crate) fn get<T: Object>(id: u64) -> Result<Arc<T>> {
    table()?.get(id)
}

pub(crate) fn remove<T: Object>(id: u64) -> Result<Arc<T>> {
    let mut table = table()?;
    table.get(id).inspect(|_| _ = table.entries.remove(&id))
}

/// Drops all that belongs to a client that has been removed.
pub(crate) fn remove_belongings(client: tidegate_client) -> Result<()> {
    let removed: Vec<_> = table()?.entries.extract_if(.., |_, entry| entry.client == client.id).collect();
    drop(removed);
    Ok(())
}
