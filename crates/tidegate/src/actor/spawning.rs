//! Making and retiring actors while the cluster runs.

use tidegate_proto::Pool;

use super::live::save_body;
use crate::{Actor, Addr, Context, Failure, directory::type_of};

impl<A: Actor> Context<'_, A> {
    /// Makes an actor with this state, in this actor's shard, if the turn counts. Its address can be
    /// used at once, and is never given to another actor. Its first turn is [`Actor::start`].
    ///
    /// It fails unless the type is [`spawnable`](crate::ActorDef::spawnable), if a planning actor spawns
    /// a type that takes safety messages, or if the shard has 100,000 actors. To make an actor
    /// elsewhere, [`ask`](Self::ask) one that lives there.
    ///
    /// ```
    /// # use {serde::{Deserialize, Serialize}, tidegate::{prelude::*, testing::Simulation}};
    /// # #[derive(Default, Serialize, Deserialize)] struct Gate { visits: Vec<Addr<Visit>> }
    /// # #[derive(Serialize, Deserialize)] struct Visit { plate: String }
    /// # #[derive(Serialize, Deserialize)] struct Arrive(String);
    /// # #[derive(Serialize, Deserialize)] struct Depart;
    /// # messages!(Arrive = "arrive", Depart = "depart");
    /// # impl Actor for Gate { const NAME: &str = "gate"; type Latch = (); }
    /// # impl Actor for Visit { const NAME: &str = "visit"; type Latch = (); }
    /// impl Handle<Arrive> for Gate {
    ///     const BUDGET: Duration = micros(10);
    ///     fn handle(&mut self, Arrive(plate): Arrive, cx: &mut Context<Self>) -> Handled {
    ///         self.visits.push(cx.spawn(&Visit { plate })?);
    ///         Ok(())
    ///     }
    /// }
    ///
    /// impl Handle<Depart> for Visit {
    ///     const BUDGET: Duration = micros(10);
    ///     fn handle(&mut self, _: Depart, cx: &mut Context<Self>) -> Handled {
    ///         cx.retire();
    ///         Ok(())
    ///     }
    /// }
    ///
    /// let app = App::new()
    ///     .actor(ActorDef::<Gate>::default().handles::<Arrive>())
    ///     .actor(ActorDef::<Visit>::spawned().handles::<Depart>());
    /// let mut sim = Simulation::new(&app, r#"actors = [{ type = "gate", count = 1 }]"#, "")?;
    /// let (gate, soon) = (sim.find::<Gate>("gate/0"), Terms::normal(millis(100)));
    /// sim.deliver(gate, &Arrive("KH 42".into()), soon);
    /// let visit = sim.state(gate).visits[0];
    /// assert!(sim.deliver(visit, &Depart, soon).is_delivered());
    /// assert_eq!(sim.deliver(visit, &Depart, soon).outcome, Outcome::Refused(Reason::Retired));
    /// # Ok::<(), tidegate::Error>(())
    /// ```
    pub fn spawn<B: Actor>(&mut self, state: &B) -> Result<Addr<B>, Failure> {
        let cannot =
            |why: &dyn std::fmt::Display| Failure::new(format_args!("cannot spawn a {}: {why}", B::NAME));
        let def = self.world.def::<B>().filter(|def| def.spawnable);
        let def = def.ok_or_else(|| cannot(&"add it to the app with `ActorDef::spawned` or `spawnable`"))?;
        let here = self.directory().cluster().shard(self.id().shard).map(|shard| shard.pool);
        if def.pool() == Pool::Equipment && here != Some(Pool::Equipment) {
            return Err(cannot(&"it takes safety messages, so only equipment can spawn it"));
        }
        let mut saved = Vec::new();
        save_body(&def.body, 0, state, &[], &mut saved).map_err(Failure::new)?;
        let id = self.raw.borrow_mut().spawn(type_of::<B>(), saved.into());
        id.map(Addr::assume).map_err(|why| cannot(&why))
    }

    /// Makes this turn the actor's last, if it counts. What the turn sends still leaves, but nobody hears
    /// the outcomes. The actor's state, timers and rule cells are freed. Messages that wait for it are
    /// `Missed`, and later ones `Refused`, with [`Reason::Retired`](crate::Reason::Retired).
    pub fn retire(&mut self) {
        self.raw.borrow_mut().retire();
    }
}
