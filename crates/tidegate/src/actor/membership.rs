//! Joining and leaving sets while the cluster runs.

use crate::{Actor, Context, Failure, Handled, Set};

impl<A: Actor> Context<'_, A> {
    /// Joins a set whose `may_join` names this actor, if the turn counts. About a second later, and longer
    /// under faults, [`Actor::joined`] confirms it: every broadcast sent from then on is for this actor too.
    /// Some that are sent before that reach it as well.
    ///
    /// ```
    /// # use {serde::{Deserialize, Serialize}, tidegate::{prelude::*, testing::Simulation}};
    /// # #[derive(Default, Serialize, Deserialize)] struct Carrier { may_enter: Option<Set> }
    /// # #[derive(Serialize, Deserialize)] struct Cross { from: Set, to: Set }
    /// # #[derive(Serialize, Deserialize)] struct Stop;
    /// # messages!(Cross = "cross", Stop = "stop");
    /// # impl HandleSafety<Stop> for Carrier {
    /// #     const BUDGET: Duration = micros(5);
    /// #     fn handle(stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled { Ok(*stopped = true) }
    /// # }
    /// impl Handle<Cross> for Carrier {
    ///     const BUDGET: Duration = micros(10);
    ///     fn handle(&mut self, Cross { from, to }: Cross, cx: &mut Context<Self>) -> Handled {
    ///         cx.join(to)?;
    ///         cx.leave(from)
    ///     }
    /// }
    ///
    /// impl Actor for Carrier {
    ///     const NAME: &str = "carrier";
    ///     type Latch = bool;
    ///     fn joined(&mut self, zone: Set, _: &mut Context<Self>) -> Handled {
    ///         self.may_enter = Some(zone);
    ///         Ok(())
    ///     }
    /// }
    ///
    /// let entries = r#"
    ///     actors = [{ type = "carrier", count = 2, equipment = true }]
    ///     set = [{ name = "quay", members = ["carrier/0"], may_join = ["carrier"] },
    ///            { name = "yard", members = ["carrier/1"], may_join = ["carrier"] }]"#;
    /// let app = App::new().actor(ActorDef::<Carrier>::default().handles::<Cross>().handles_safety::<Stop>());
    /// let mut sim = Simulation::new(&app, entries, "")?;
    /// let (carrier, quay, yard) = (sim.find::<Carrier>("carrier/0"), sim.set("quay"), sim.set("yard"));
    /// sim.deliver(carrier, &Cross { from: quay, to: yard }, Terms::control(millis(100)));
    /// sim.run_for(secs(2));
    /// assert_eq!(sim.state(carrier).may_enter, Some(yard));
    /// assert_eq!(sim.broadcast(yard, &Stop, Terms::safety(millis(20))).len(), 2);
    /// assert_eq!(sim.broadcast(quay, &Stop, Terms::safety(millis(20))).len(), 0);
    /// # Ok::<(), tidegate::Error>(())
    /// ```
    pub fn join(&mut self, set: Set) -> Handled {
        self.set_membership(set, true)
    }

    /// Leaves such a set, if the turn counts, once this actor's joins are all confirmed. So an actor that
    /// joins one set and leaves another in one turn is never in neither. Broadcasts sent before it has left
    /// still reach it.
    ///
    /// Leaving a set that is still being joined calls that crossing off: unless the same turn joins another set, the
    /// actor stays in those that it was waiting to leave.
    pub fn leave(&mut self, set: Set) -> Handled {
        self.set_membership(set, false)
    }

    fn set_membership(&mut self, set: Set, wanted: bool) -> Handled {
        let Some(spec) = self.directory().cluster().dynamic_sets.get(&set.0) else {
            return Err(Failure::new("this set cannot change; give it `may_join` in the cluster file"));
        };
        if spec.candidates.binary_search(&self.id()).is_err() {
            return Err(Failure::new(format_args!(
                "`may_join` of the set {} does not name this actor",
                spec.name
            )));
        }
        self.raw.borrow_mut().set_membership(set.0, wanted);
        Ok(())
    }
}
