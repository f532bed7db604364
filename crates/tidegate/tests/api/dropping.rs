//! An actor's `Drop` can neither end its node nor hold it up.

use std::{
    sync::{
        Mutex,
        mpsc::{Sender, channel},
    },
    thread::{self, ThreadId},
};

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, testing::Simulation};

/// Says on which thread it is dropped, and then panics.
struct Lease(Sender<ThreadId>);

impl Drop for Lease {
    fn drop(&mut self) {
        _ = self.0.send(thread::current().id());
        assert!(thread::panicking(), "a lease was dropped");
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Tenant {
    #[serde(skip)]
    lease: Option<Lease>,
}

impl Actor for Tenant {
    const NAME: &str = "tenant";
    type Latch = ();
}

#[derive(Serialize, Deserialize)]
struct Leave {}
messages!(Leave = "leave");

impl Handle<Leave> for Tenant {
    const BUDGET: Duration = micros(10);
    fn handle(&mut self, _: Leave, cx: &mut Context<Self>) -> Handled {
        self.lease = Some(Lease(cx.resource::<Mutex<Sender<ThreadId>>>()?.lock().unwrap().clone()));
        cx.retire();
        Ok(())
    }
}

#[test]
fn a_retired_actor_is_dropped_on_another_thread_and_its_panic_harms_nothing() {
    let (sender, dropped_on) = channel::<ThreadId>();
    let app = App::new().actor(ActorDef::<Tenant>::default().handles::<Leave>()).provide(Mutex::new(sender));
    let mut sim = Simulation::new(&app, "actors = [{ type = 'tenant', count = 2 }]", "").unwrap();
    for name in ["tenant/0", "tenant/1"] {
        assert!(sim.deliver(sim.find::<Tenant>(name), &Leave {}, Terms::control(secs(1))).is_delivered());
        sim.run_for(secs(1));
        assert_ne!(dropped_on.recv_timeout(secs(60)).unwrap(), thread::current().id());
    }
}
