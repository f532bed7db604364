//! Drops actors' states away from the node's own threads. `Drop` is a program's code too, and may panic or block.

use std::{
    any::TypeId,
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Mutex, PoisonError,
        mpsc::{SendError, Sender, channel},
    },
};

/// Enough for any state that could be decoded.
const STACK_BYTES: usize = 8 << 20;

type Garbage = Box<dyn Send>;

/// A thread for each type of state, so that one whose `Drop` hangs keeps no other's memory.
static THREADS: Mutex<BTreeMap<TypeId, Sender<Garbage>>> = Mutex::new(BTreeMap::new());

/// A state that is dropped on such a thread, wherever this is.
pub(super) struct Kept<T: Send + 'static>(Option<T>);

impl<T: Send + 'static> Kept<T> {
    pub(super) fn new(state: T) -> Self {
        Self(Some(state))
    }
}

impl<T: Send + 'static> Deref for Kept<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("it is taken only to be dropped")
    }
}

impl<T: Send + 'static> DerefMut for Kept<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("it is taken only to be dropped")
    }
}

impl<T: Send + 'static> Drop for Kept<T> {
    fn drop(&mut self) {
        if let Some(state) = self.0.take_if(|_| std::mem::needs_drop::<T>()) {
            dispose(TypeId::of::<T>(), Box::new(state));
        }
    }
}

fn dispose(of: TypeId, garbage: Garbage) {
    let mut threads = THREADS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Err(SendError(garbage)) = threads.entry(of).or_insert_with(start).send(garbage) {
        // No thread could be started. The next state tries again.
        threads.remove(&of);
        drop(threads);
        drop_guarded(garbage);
    }
}

fn start() -> Sender<Garbage> {
    let (sender, receiver) = channel();
    let thread = std::thread::Builder::new().name("tidegate-drop".into()).stack_size(STACK_BYTES);
    // If this fails the receiver is gone, which the first send shows.
    _ = thread.spawn(move || receiver.into_iter().for_each(drop_guarded));
    sender
}

/// The panic's hook has reported it, and there is no turn to fail.
fn drop_guarded(garbage: Garbage) {
    _ = catch_unwind(AssertUnwindSafe(|| drop(garbage)));
}
