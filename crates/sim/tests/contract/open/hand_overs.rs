//! What a planned change of leader costs the work that was accepted before it.

use tidegate_proto::{rules::Rules, *};

use crate::lab::*;

#[test]
#[should_panic(expected = "steps-1")]
fn held_messages_that_were_accepted_do_not_miss_while_the_rules_change() {
    let misses = |changes_rules: bool| {
        let mut lab = Lab::new(1, |setup| setup.hardware.sync_latency = ms(4));
        let mut sent = Vec::new();
        for step in 0..500 {
            if step == 200 && changes_rules {
                lab.set_rules(Rules::default().alongside(&Rules::default().of_file(7)).unwrap());
                (0..NODES).for_each(|number| lab.renew_rules(NodeId(number)));
            }
            sent.push(lab.send_note(carrier(0, 0), window(60, 65)));
            lab.run_for(Span::micros(700));
        }
        sent.iter().filter(|sent| !matches!(lab.outcome(sent), Outcome::Delivered(_))).count()
    };
    assert_eq!(misses(false), 0);
    assert_eq!(misses(true), 0, "steps-1");
}
