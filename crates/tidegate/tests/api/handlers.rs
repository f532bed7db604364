//! Releases of a program that differ only in which actor takes which message, and how.

use serde::{Deserialize, Serialize};
use tidegate::{
    ClusterFile, Deployment, NodeId,
    prelude::*,
    proto::{Peer, ProgramStanding, rules::Rules},
    testing::Simulation,
};

use crate::cluster_file::nodes;

#[derive(Serialize, Deserialize)]
struct Step {
    name: String,
}

impl Message for Step {
    const NAME: &str = "step";

    fn kind(&self) -> tidegate::Kind {
        tidegate::Kind(tidegate::proto::name_hash(&self.name))
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Machine<const IS_CRANE: bool>;
type Crane = Machine<true>;
type Cart = Machine<false>;

impl<const IS_CRANE: bool> Actor for Machine<IS_CRANE> {
    const NAME: &str = if IS_CRANE { "crane" } else { "cart" };
    type Latch = ();
}

impl<const IS_CRANE: bool> Handle<Step> for Machine<IS_CRANE> {
    const BUDGET: Duration = micros(10);
    fn handle(&mut self, _: Step, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl HandleSafety<Step> for Cart {
    const BUDGET: Duration = micros(10);
    fn handle(_: &mut (), _: Step, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

const ACTORS: &str = "[[actors]]\ntype = 'crane'\ncount = 2\nequipment = true
[[actors]]\ntype = 'cart'\ncount = 1\nequipment = true\n";
const PERMIT: &str = "requires = { message = 'lift', after = 'locked', revoked_by = 'unlock', shared = true, kept_by = 'crane' }";

fn taking<const IS_CRANE: bool>(names: &'static str) -> ActorDef<Machine<IS_CRANE>> {
    names.split(' ').fold(ActorDef::default(), |def, name| def.handles_as::<Step>(name, micros(10)))
}

fn with(cart: ActorDef<Cart>) -> App {
    App::new().actor(taking::<true>("lift locked unlock")).actor(cart)
}

fn deployment(app: &App, rule: &str) -> Deployment {
    let layout = ClusterFile::parse("cluster.toml", &(nodes(0..3, "a") + ACTORS)).unwrap().layout;
    let rules = format!("[[synchronizer]]\nname = 'yard'\nscope = ['crane', 'cart']\n{rule}");
    Deployment::new(layout, app, &rules).unwrap()
}

fn rules(app: &App, rule: &str) -> Rules {
    Rules::clone(deployment(app, rule).rules())
}

fn start(app: &App, rule: &str) -> Simulation {
    let mut sim = Simulation::of(&deployment(app, rule), 0);
    sim.run_for(secs(1));
    sim
}

fn restart(sim: &mut Simulation, nodes: &[u32], app: &App) {
    sim.world().set_rules(rules(app, PERMIT));
    nodes.iter().for_each(|&node| sim.world().kill(Peer::Node(NodeId(node))));
    for &node in nodes {
        sim.install(NodeId(node), app).unwrap();
        sim.world().restart(NodeId(node));
    }
    sim.run_for(secs(5));
}

fn passes(sim: &mut Simulation, name: &str) -> bool {
    let (crane, step) = (sim.find::<Crane>("crane/0"), Step { name: name.into() });
    sim.deliver(crane, &step, Terms::control(millis(500))).is_delivered()
}

#[test]
fn nodes_agree_on_a_file_whichever_handlers_their_programs_have() {
    for rule in [
        PERMIT,
        "window = { message = 'lift', after = 'locked', every = '1s', open_for = '100ms', shared = true, kept_by = 'crane' }",
        "interlock = { message = 'lift', after = 'unlock', until = 'locked', paired_by = '@anyone', shared = true, kept_by = 'crane' }",
        "separation = { message = 'lift', after = 'locked', at_least = '1s', shared = true, kept_by = 'crane' }",
        "atomic = { members = ['lift', 'lift'], within = '100ms' }",
    ] {
        let files = ["park", "locked", "unlock", "lift locked unlock"]
            .map(|names| rules(&with(taking(names)), rule).files());
        assert_eq!(files, [files[0]; 4], "{rule}");
    }
}

/// An open bug: journal/bugs/0.6.0/default-keepers-1.md.
#[test]
#[should_panic(expected = "the owners follow the handlers")]
fn a_first_handler_under_a_shared_rule_moves_no_keys() {
    let rule = PERMIT.replace(", kept_by = 'crane'", "");
    let [old, new] = ["park", "unlock"].map(|names| rules(&with(taking(names)), &rule));
    assert!(old.owners().eq(new.owners()), "the owners follow the handlers");
}

#[test]
fn a_shared_permit_outlasts_a_release_that_adds_or_removes_a_handler() {
    for releases in [["locked", "locked unlock"], ["locked unlock", "park"]] {
        let [old, new] = releases.map(|names| with(taking(names)));
        let mut sim = start(&old, PERMIT);
        assert!(passes(&mut sim, "locked"));
        for node in 0..3 {
            restart(&mut sim, &[node], &new);
            assert!(passes(&mut sim, "lift"), "{releases:?} at node {node}");
        }
        assert!(passes(&mut sim, "unlock") && !passes(&mut sim, "lift"));
    }
}

/// Patterns that name just the actors with a handler give the id that releases up to 0.6.0 stored.
#[test]
fn permits_that_were_stored_under_an_id_that_followed_the_handlers_are_kept() {
    let stored = PERMIT
        .replace("'locked'", "{ kind = 'locked', to = 'crane' }")
        .replace("'unlock'", "{ kind = 'unlock', to = 'crane' }");
    for is_revoked in [false, true] {
        let app = with(taking("park"));
        let mut sim = start(&app, &stored);
        assert!(passes(&mut sim, "locked") && (!is_revoked || passes(&mut sim, "unlock")));
        sim.run_for(secs(1));
        for _ in 0..2 {
            restart(&mut sim, &[0, 1, 2], &app);
            assert_eq!(passes(&mut sim, "lift"), !is_revoked);
        }
        assert!(passes(&mut sim, "unlock") && !passes(&mut sim, "lift"));
    }
}

#[test]
fn so_is_what_a_turn_does_whose_pass_is_out_meanwhile() {
    let stored = PERMIT
        .replace("'locked'", "{ kind = 'locked', to = 'crane' }")
        .replace("'unlock'", "{ kind = 'unlock', to = 'crane' }");
    for (name, after) in (0..8000).step_by(400).flat_map(|after| [("lift", after), ("unlock", after)]) {
        let app = with(taking("park"));
        let mut sim = start(&app, &stored);
        let step = |name: &str| Step { name: name.into() };
        let [first, second] = ["crane/0", "crane/1"].map(|name| sim.find::<Crane>(name));
        assert!(passes(&mut sim, "locked"));
        if name == "unlock" {
            sim.send(second, &step("locked"), Terms::control(secs(9)).release(secs(3)));
        }
        sim.run_for(millis(100));
        sim.send(first, &step(name), Terms::control(secs(9)).unbatched());
        sim.run_for(micros(after));
        restart(&mut sim, &[0, 1, 2], &app);
        assert_eq!(passes(&mut sim, "lift"), name == "lift", "{name} after {after} us");
    }
}

#[test]
fn one_node_only_follows_if_its_handler_has_changed_sides_or_its_type_can_be_spawned() {
    let ordinary = || taking("park halt");
    let safety = || taking("park").handles_safety_as::<Step>("halt", micros(10));
    for (old, new, terms) in [
        (safety(), ordinary(), Terms::safety(secs(1))),
        (ordinary(), safety(), Terms::control(secs(1))),
        (ordinary(), ordinary().spawnable(), Terms::control(secs(1))),
    ] {
        let mut sim = start(&with(old), PERMIT);
        // A cart's own address would not say which of its two handlers is meant.
        let cart = Addr::<Crane>::assume(sim.directory().actor("cart/0").unwrap());
        let home = sim.home(cart);
        restart(&mut sim, &[home.0], &with(new));
        let report = sim.deliver(cart, &Step { name: "halt".into() }, terms);
        assert!(report.is_delivered(), "{report:?}");
        let shards = sim.world().status(home).unwrap().shards;
        assert!(shards.iter().all(|shard| shard.program == ProgramStanding::Waiting));
    }
}
