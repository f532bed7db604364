//! Carts that send what each message's plan says, and note every run of a handler in true time.

use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use tidegate::{Session, Span, prelude::*, proto::Ticket};
use tidegate_sim::TrueClock;

use crate::site::control;

pub(super) const CARTS: u32 = 3;
/// Each cart's own motor, and then the gate that all may command.
pub(super) const ENDPOINTS: [&str; 4] = ["motor/0", "motor/1", "motor/2", "gate"];

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Cart;

impl Actor for Cart {
    const NAME: &str = "cart";
    type Latch = ();
}

/// The terms of a command.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Way {
    Control,
    Safety,
    /// With a release of this many milliseconds.
    Held(u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Plan {
    /// The message's place in the record. A default stop has none.
    pub(super) note: Option<usize>,
    pub(super) spends_ms: u64,
    /// Each with its place in [`ENDPOINTS`].
    pub(super) sends: Vec<(usize, Way)>,
}

/// A command, which names the run that sent it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Order {
    pub(super) run: usize,
    pub(super) way: Way,
}
messages!(Order = "order");

/// One run of a handler, whether or not it came to count.
#[derive(Clone, Copy, Debug)]
pub(super) struct Run {
    pub(super) cart: u32,
    pub(super) sort: Sort,
    pub(super) note: Option<usize>,
    pub(super) began: Span,
}

#[derive(Clone, Default)]
pub(super) struct Runs(Arc<Mutex<(TrueClock, Vec<Run>)>>);

impl Runs {
    pub(super) fn lock(&self) -> MutexGuard<'_, (TrueClock, Vec<Run>)> {
        self.0.lock().unwrap()
    }
}

impl Plan {
    fn run(&self, sort: Sort, cx: &tidegate::Turn) -> Handled {
        let run = {
            let (clock, runs) = &mut *cx.resource::<Runs>()?.lock();
            runs.push(Run { cart: cx.index(), sort, note: self.note, began: clock.now() });
            runs.len() - 1
        };
        cx.spend(millis(self.spends_ms));
        for &(to, way) in &self.sends {
            let terms = match way {
                Way::Control => control(2000),
                Way::Safety => Terms::safety(secs(2)),
                Way::Held(release) => control(2000).release(millis(release)),
            };
            cx.send(cx.directory().endpoint(ENDPOINTS[to])?, &Order { run, way }, terms);
        }
        Ok(())
    }
}

macro_rules! kinds {
    ($($ordinary:ident = $name:literal),*; $($urgent:ident = $urgent_name:literal),*) => {
        $(#[derive(Serialize, Deserialize)]
        struct $ordinary { plan: Plan }
        impl Handle<$ordinary> for Cart {
            const BUDGET: Duration = millis(1);
            fn handle(&mut self, it: $ordinary, cx: &mut Context<Self>) -> Handled {
                it.plan.run(Sort::$ordinary, cx)
            }
        })*
        $(#[derive(Serialize, Deserialize)]
        struct $urgent { #[serde(default)] plan: Plan }
        impl HandleSafety<$urgent> for Cart {
            const BUDGET: Duration = micros(20);
            fn handle((): &mut (), it: $urgent, cx: &mut SafetyContext) -> Handled {
                it.plan.run(Sort::$urgent, cx)
            }
        })*
        messages!($($ordinary = $name,)* $($urgent = $urgent_name),*);

        #[derive(Clone, Copy, Debug, PartialEq)]
        pub(super) enum Sort { $($ordinary,)* $($urgent),* }

        pub(super) fn app(runs: &Runs) -> App {
            let cart = ActorDef::<Cart>::default()$(.handles::<$ordinary>())*$(.handles_safety::<$urgent>())*;
            App::new().actor(cart).provide(runs.clone())
        }

        impl Sort {
            pub(super) fn has_safety_handler(self) -> bool {
                matches!(self, $(Self::$urgent)|*)
            }

            /// An ordinary message may go in a group with another cart's work, and a stop with another stop.
            pub(super) fn send(
                self,
                session: &mut Session<'_>,
                (cart, plan): (Addr<Cart>, Plan),
                partner: Option<(Addr<Cart>, Plan)>,
            ) -> Ticket {
                match (self, partner) {
                    $((Self::$ordinary, None) => session.send(cart, &$ordinary { plan }, control(900)),
                    (Self::$ordinary, Some((other, work))) => {
                        let group = Group::ordered().with(cart, &$ordinary { plan });
                        let group = match self.is_stop() {
                            true => group.with(other, &Park { plan: work }),
                            false => group.with(other, &Work { plan: work }),
                        };
                        session.send_group(group, control(900))
                    })*
                    $((Self::$urgent, _) => session.send(cart, &$urgent { plan }, Terms::safety(millis(100))),)*
                }
                .unwrap()
            }
        }
    };
}
kinds!(Work = "work", Lift = "lift", Park = "park", Berth = "berth", Close = "close"; Beat = "beat", Halt = "halt", Go = "go");

impl Sort {
    pub(super) fn is_stop(self) -> bool {
        matches!(self, Self::Park | Self::Berth | Self::Halt)
    }

    /// By the interlock that [`Sort::Close`] closes and [`Sort::Go`] opens.
    pub(super) fn is_permitted(self) -> bool {
        matches!(self, Self::Lift | Self::Berth)
    }

    /// Whether a command on these terms is a stop's safety command.
    pub(super) fn brakes_with(self, way: Way) -> bool {
        let is_safety = way == Way::Safety || way == Way::Control && self.has_safety_handler();
        is_safety && self.is_stop() && !self.is_permitted()
    }
}
