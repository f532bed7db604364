//! How a turn publishes to a topic.

use tidegate_proto::{
    SAFETY_BYTES_MAX,
    topics::{Published, RECORD_BYTES_MAX, check_name},
};

use super::{SafetyContext, Turn};
use crate::{CodecError, Message, aliases::name_of, shape::to_json};

impl Turn<'_> {
    /// Adds a record to a topic, for any number of [readers](crate::topics) outside the cluster. It counts with this
    /// turn or not at all, and waits for no reader.
    ///
    /// A topic needs no declaration. Its name has up to 128 bytes of letters, digits and `-_./`. The turn fails if the
    /// name is bad, if the message takes over 1 MiB as JSON, or if all its records take over 4 MiB.
    ///
    /// ```
    /// # use serde::{Deserialize, Serialize};
    /// # use tidegate::{prelude::*, testing::Simulation};
    /// # #[derive(Default, Serialize, Deserialize)] struct Gate;
    /// # impl Actor for Gate { const NAME: &str = "gate"; type Latch = (); }
    /// #[derive(Debug, PartialEq, Serialize, Deserialize)]
    /// struct Truck(u32);
    /// messages!(Truck = "truck");
    ///
    /// impl Handle<Truck> for Gate {
    ///     const BUDGET: Duration = micros(10);
    ///     fn handle(&mut self, truck: Truck, cx: &mut Context<Self>) -> Handled {
    ///         cx.publish("gate/passed", &truck);
    ///         if truck.0 == 13 { Err(Failure::new("it has no papers")) } else { Ok(()) }
    ///     }
    /// }
    ///
    /// # let app = App::new().actor(ActorDef::<Gate>::default().handles::<Truck>());
    /// # let mut sim = Simulation::new(&app, r#"actors = [{ type = "gate", count = 1 }]"#, "")?;
    /// for number in [12, 13] {
    ///     sim.deliver(sim.find::<Gate>("gate/0"), &Truck(number), Terms::normal(millis(100)));
    /// }
    /// assert_eq!(Vec::from_iter(sim.published("gate/*").iter().map(|it| it.message())), [Some(Truck(12))]);
    /// # Ok::<(), tidegate::Error>(())
    /// ```
    pub fn publish<M: Message>(&self, topic: &str, message: &M) {
        self.publish_within(RECORD_BYTES_MAX, topic, message);
    }

    fn publish_within<M: Message>(&self, limit: usize, topic: &str, message: &M) {
        let why = match check_name(topic).map_err(|why| why.to_string()).and_then(|()| to_json(message)) {
            Ok(json) if json.len() <= limit => {
                return self.raw.borrow_mut().publish(Published {
                    topic,
                    kind: name_of(message),
                    json: &json,
                });
            }
            Ok(json) => format!("it takes {} bytes as JSON, past the limit of {limit}", json.len()),
            Err(why) => why,
        };
        self.failure.set(Some(CodecError::new(format!("cannot publish {}: {why}", M::NAME))));
    }
}

impl SafetyContext<'_> {
    /// Like [`Turn::publish`], with up to 8 KiB of JSON, since the stop waits for its turn's entry.
    pub fn publish<M: Message>(&self, topic: &str, message: &M) {
        self.publish_within(SAFETY_BYTES_MAX, topic, message);
    }
}
