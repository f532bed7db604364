//! While an actor waits to hear of its set's stops, its reports say how long they waited.

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, NodeId, prelude::*, proto::Peer, testing::Simulation};

#[derive(Default, Serialize, Deserialize)]
struct Cart {
    held: Vec<Duration>,
}
#[derive(Serialize, Deserialize)]
struct Go;
/// Its handler sends something that is refused at once.
#[derive(Serialize, Deserialize)]
struct Warn;
messages!(Go = "go", Warn = "warn");

impl Actor for Cart {
    const NAME: &str = "cart";
    type Latch = ();

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.held.push(report.held);
        Ok(())
    }
}

impl Handle<Go> for Cart {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Go, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl HandleSafety<Warn> for Cart {
    const BUDGET: Duration = micros(30);
    fn handle(_: &mut (), _: Warn, cx: &mut SafetyContext) -> Handled {
        cx.send(cx.directory().find::<Self>("cart/0")?, &Warn, Terms::safety(secs(2)).release(secs(1)));
        Ok(())
    }
}

/// An edit has added the second zone's cart to a set, and the first zone is still down.
fn waiting_cart() -> (Simulation, Addr<Cart>) {
    let node = |n| format!("{{ name = 'n{n}', address = '127.0.0.1:{}', zone = 'z{}' }},", 1 + 3 * n, n / 3);
    let file = |sets| {
        format!(
            "node = [{}]\nactors = [
            {{ type = 'cart', count = 1, equipment = true, zone = 'z0', sets = ['all'] }},
            {{ type = 'cart', count = 1, equipment = true, zone = 'z1', sets = [{sets}] }}]
            endpoint = [{{ name = 'wheel', each = 'cart' }}]",
            String::from_iter((0..6).map(node))
        )
    };
    let app = App::new().actor(ActorDef::<Cart>::default().handles::<Go>().handles_safety::<Warn>());
    let [mut before, mut sim] = ["", "'all'"].map(|sets| {
        let layout = ClusterFile::parse("cluster.toml", &file(sets)).unwrap().layout;
        let mut sim = Simulation::of(&Deployment::new(layout, &app, "").unwrap(), 0);
        let wheel = sim.directory().endpoint("wheel/1").unwrap();
        sim.session(|it| it.detach(wheel));
        sim.run_for(secs(1));
        (0..6).for_each(|n| sim.world().kill(Peer::Node(NodeId(n))));
        sim
    });
    (0..6).map(NodeId).for_each(|node| sim.world().replace_disk(node, before.world().copy_disk(node)));
    (3..6).for_each(|n| sim.world().restart(NodeId(n)));
    sim.run_for(secs(5));
    let cart = sim.find("cart/1");
    (sim, cart)
}

#[test]
fn a_report_says_how_long_it_waited_for_its_actor_to_enter_a_set() {
    let (mut sim, cart) = waiting_cart();
    let mut logged = Vec::new();
    for _ in 0..2 {
        assert!(sim.deliver(cart, &Warn, Terms::safety(secs(1))).is_delivered());
        logged.push(sim.now());
        sim.run_for(secs(1));
    }
    (0..3).for_each(|n| sim.world().restart(NodeId(n)));
    assert!(sim.deliver(cart, &Go, Terms::control(secs(9)).unbatched()).is_delivered());
    let (freed, held) = (sim.now(), sim.state(cart).held);
    assert_eq!(held.len(), 2);
    for (logged, held) in logged.into_iter().zip(held) {
        assert!((freed - logged).abs_diff(held) < millis(100), "{held:?} of {:?}", freed - logged);
    }
}
