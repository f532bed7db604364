//! Edits of a shared `requires` with `once`.

use super::*;

fn once(name: &str, place: &str) -> String {
    rule(name, &[0, 4], "requires", &format!("{PERMIT}, once = true{place}"))
}

#[test]
fn one_turn_permits_one_message_while_the_rule_becomes_local() {
    for name in ["lock", "renamed"] {
        let (rules, new) = (compile(&once("lock", SHARED)), compile(&once(name, LOCAL)));
        let both = rules.alongside(&new).unwrap();
        let mut yard = Yard { trial: Trial::new(1, rules.clone()), rules, by_apply: true, senders: 0 };
        // Only the zone of a0 has both files.
        yard.trial.world.set_rules(both.clone());
        (0..3).for_each(|node| yard.trial.world.renew_rules(NodeId(node)));
        yard.wait(2000);
        assert!(yard.passes(0, "B", 1) && yard.passes(4, "A", 1));
        yard.step(both, |yard| yard.wait(2));
        yard.step(new, |yard| yard.wait(2));
        yard.trial.recover();
        assert!(!yard.passes(0, "A", 1), "the permit was used twice");
        assert!(yard.passes(0, "B", 1) && yard.passes(0, "A", 1));
    }
}

#[test]
fn a_local_rule_keeps_its_permits_when_a_shared_one_beside_it_is_removed() {
    each_way(&(once("all", SHARED) + &once("each", LOCAL)), |yard| {
        assert!(yard.passes(0, "B", 1));
        yard.edit(&once("each", LOCAL));
        assert!(yard.passes(0, "A", 1) && !yard.passes(0, "A", 1));
    });
}
