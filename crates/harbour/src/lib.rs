//! A container terminal, in which each box moves from ship to crane to carrier to yard. `year.py` runs it.

/// `on!(Crane, Lift, |me, lift, cx| { .. })` saves the five lines that each handler otherwise takes.
macro_rules! on {
    ($actor:ident $(<$release:ident>)?, $kind:ty, |$me:pat_param, $message:pat_param, $cx:pat_param| $body:block) => {
        impl$(<$release: Release>)? Handle<$kind> for $actor$(<$release>)? {
            const BUDGET: Duration = micros(50);
            fn handle(&mut self, $message: $kind, $cx: &mut Context<Self>) -> Handled {
                let $me = self;
                $body;
                Ok(())
            }
        }
    };
}

/// An actor's definition, from the kinds that it handles and then its safety kinds.
macro_rules! actor {
    ($actor:ty: $($kind:ty)* $(; $($safety:ty)*)?) => {
        ActorDef::<$actor>::default()$(.handles::<$kind>())*$($(.handles_safety::<$safety>())*)?
    };
}

mod dispatcher;
mod equipment;
mod messages;

use tidegate::prelude::*;

use self::{dispatcher::*, equipment::*, messages::*};

/// The program that the terminal opens with.
pub fn first_release() -> App {
    machines().version("1.0").actor(dispatcher::<First>())
}

/// Its successor, whose dispatcher stores one more field.
pub fn second_release() -> App {
    let migrate = |old: Dispatcher<First>| Dispatcher { books: old.books, release: Second::default() };
    machines().version("2.0").actor(dispatcher::<Second>().migrate(1, migrate))
}

fn dispatcher<R: Release>() -> ActorDef<Dispatcher<R>> {
    actor!(Dispatcher<R>: Tick Job Done StandDown)
}

fn machines() -> App {
    App::new()
        .actor(actor!(Crane: Tick Ping Assign Locked Lift Lifted Under SetDown; Stop Resume))
        .actor(actor!(Carrier: Tick Ping Assign Enter Arrived Grip Leave Done Position; Stop Resume))
}
