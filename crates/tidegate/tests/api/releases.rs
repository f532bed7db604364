//! Releases of one program: a first, a second that changes every kind of type as the docs say, and some that
//! make one careless edit each.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

pub(crate) const ENTRIES: &str = "[[actors]]\ntype = 'crane'\ncount = 4\nequipment = true\n";
/// Every bay is at least this, and every tier less, so a crane knows when it has been given them swapped.
pub(crate) const FIRST_BAY: u32 = 100;

#[derive(Serialize, Deserialize)]
pub(crate) struct Stop;
#[derive(Serialize, Deserialize)]
pub(crate) struct Read;
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub(crate) version: u32,
    pub(crate) is_stopped: bool,
    pub(crate) stops: u32,
    pub(crate) moves: u64,
    pub(crate) bays: u64,
    pub(crate) swapped: u64,
    pub(crate) ticks: u64,
}
messages!(Stop = "stop", Read = "read", Seen = "seen");

macro_rules! releases {
    ($($name:ident: $version:literal, [$($mode:ident),*], [$($count:ident),*], $go:literal [$($place:ident),*], $tick:literal;)*) => {$(
        pub(crate) mod $name {
            use super::*;

            #[derive(Default, PartialEq, Serialize, Deserialize)]
            pub(crate) enum Mode { #[default] Running, $($mode),* }
            #[derive(Default, Serialize, Deserialize)]
            pub(crate) struct Brake { pub(crate) mode: Mode, pub(crate) stops: u32 }
            #[derive(Default, Serialize, Deserialize)]
            pub(crate) struct Tally { $(pub(crate) $count: u64),* }
            #[derive(Default, Serialize, Deserialize)]
            pub(crate) struct Crane { pub(crate) tally: Tally }
            #[derive(Serialize, Deserialize)]
            pub(crate) struct Go { $(pub(crate) $place: u32),* }
            #[derive(Serialize, Deserialize)]
            pub(crate) struct Tick;
            messages!(Go = $go, Tick = $tick);

            impl Actor for Crane {
                const NAME: &str = "crane";
                const VERSION: u32 = $version;
                const LATCH_VERSION: u32 = $version;
                type Latch = Brake;

                fn start(&mut self, cx: &mut Context<Self>) -> Handled {
                    self.handle(Tick, cx)
                }
            }

            impl Handle<Go> for Crane {
                const BUDGET: Duration = micros(20);
                fn handle(&mut self, Go { bay, tier }: Go, _: &mut Context<Self>) -> Handled {
                    self.tally.moves += 1;
                    self.tally.bays += u64::from(bay);
                    self.tally.swapped += u64::from(tier > bay);
                    Ok(())
                }
            }

            impl Handle<Tick> for Crane {
                const BUDGET: Duration = micros(20);
                fn handle(&mut self, _: Tick, cx: &mut Context<Self>) -> Handled {
                    self.tally.ticks += 1;
                    cx.set_timer(Timer::after(millis(50)), &Tick);
                    Ok(())
                }
            }

            impl Handle<Read> for Crane {
                const BUDGET: Duration = micros(20);
                fn handle(&mut self, _: Read, cx: &mut Context<Self>) -> Handled {
                    let (Brake { mode, stops }, Tally { moves, bays, swapped, ticks }) = (cx.latch()?, &self.tally);
                    let (version, is_stopped) = ($version, mode == Mode::Stopped);
                    let (moves, bays, swapped, ticks) = (*moves, *bays, *swapped, *ticks);
                    cx.answer(&Seen { version, is_stopped, stops, moves, bays, swapped, ticks }).map(drop)
                }
            }

            impl HandleSafety<Stop> for Crane {
                const BUDGET: Duration = micros(20);
                fn handle(brake: &mut Brake, _: Stop, _: &mut SafetyContext) -> Handled {
                    *brake = Brake { mode: Mode::Stopped, stops: brake.stops + 1 };
                    Ok(())
                }
            }

            pub(super) fn crane() -> ActorDef<Crane> {
                ActorDef::default().handles::<Go>().handles::<Tick>().handles::<Read>().handles_safety::<Stop>()
            }
        }
    )*};
}

releases! {
    first: 1, [Stopped], [moves, bays, swapped, ticks], "go" [bay, tier], "tick";
    second: 2, [Slow, Stopped], [ticks, swapped, bays, moves], "go2" [tier, bay], "tick2";
    edited_latch: 1, [Slow, Stopped], [moves, bays, swapped, ticks], "go" [bay, tier], "tick";
    edited_state: 1, [Stopped], [bays, moves, swapped, ticks], "go" [bay, tier], "tick";
    edited_message: 1, [Stopped], [moves, bays, swapped, ticks], "go" [tier, bay], "tick";
    renamed_timer: 1, [Stopped], [moves, bays, swapped, ticks], "go" [bay, tier], "tick2";
}

impl Handle<first::Go> for second::Crane {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, first::Go { bay, tier }: first::Go, cx: &mut Context<Self>) -> Handled {
        self.handle(second::Go { bay, tier }, cx)
    }
}

impl Handle<first::Tick> for second::Crane {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: first::Tick, cx: &mut Context<Self>) -> Handled {
        self.handle(second::Tick, cx)
    }
}

/// The careless releases, each with what a node says when it refuses it.
#[allow(dead_code, reason = "only the tests with real nodes have refusals")]
pub(crate) const CARELESS: [(&str, &str); 6] = [
    ("edited_latch", "version 1 of the latch of a crane has another type"),
    ("edited_state", "version 1 of the state of a crane has another type"),
    ("edited_message", "the message \"go\" has another type"),
    ("renamed_timer", "has a timer for the message \"tick\""),
    ("failing_migration", "crane/0 cannot load what it has saved: panicked: a bug"),
    ("unmigrated", "cannot read version 1 of the state of a crane"),
];

pub(crate) fn release(name: &str) -> Option<App> {
    let app = App::new().starter(ENTRIES, "# None.\n");
    let both = || second::crane().handles::<first::Go>().handles::<first::Tick>();
    let state = |first::Crane { tally: first::Tally { moves, bays, swapped, ticks } }| second::Crane {
        tally: second::Tally { moves, bays, swapped, ticks },
    };
    let latch = |first::Brake { mode, stops }| second::Brake {
        mode: if mode == first::Mode::Stopped { second::Mode::Stopped } else { second::Mode::Running },
        stops,
    };
    Some(match name {
        "first" => app.actor(first::crane()),
        "second" => app.actor(both().migrate(1, state).migrate_latch(1, latch)),
        "unmigrated" => app.actor(both()),
        "failing_migration" => {
            app.actor(both().migrate(1, state).migrate_latch(1, |_: first::Brake| panic!("a bug")))
        }
        "edited_latch" => app.actor(edited_latch::crane()),
        "edited_state" => app.actor(edited_state::crane()),
        "edited_message" => app.actor(edited_message::crane()),
        "renamed_timer" => app.actor(renamed_timer::crane()),
        _ => return None,
    })
}
