//! A shard that has run never starts anew by itself.

use tidegate_proto::*;

use crate::lab::*;

#[test]
fn a_shard_that_all_three_nodes_have_lost_waits_if_one_register_names_it_or_is_damaged() {
    for (owner, is_damaged) in (0..3).flat_map(|owner| [(owner, false), (owner, true)]) {
        let (mut lab, shard) = (Lab::new(1, |_| {}), carrier(0, 0).shard);
        lab.keep_stopping(0, ms(100));
        lab.nodes().for_each(|node| lab.cut_power(node));
        for node in (0..3).map(NodeId) {
            let mut image = lab.copy_disk(node);
            image.shards.retain(|&id, _| id != shard && (id != ShardId::REGISTER || node.0 == owner));
            if let Some(register) = image.shards.get_mut(&ShardId::REGISTER).filter(|_| is_damaged) {
                register.meta = mark_register_damaged(&Blob::default());
            }
            lab.replace_disk(node, image);
        }
        lab.nodes().for_each(|node| lab.restart(node));
        lab.run_for(Span::secs(3));
        assert_eq!((lab.leaders(shard), lab.leaders(carrier(1, 0).shard).len()), (vec![], 1));
    }
}
