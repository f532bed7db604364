//! Checks that replicas which have applied the same entry have the same state.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidegate_proto::{NodeId, Sample, ShardId};

/// A replica that is further behind than this many samples is compared once it has caught up.
const SAMPLES_KEPT: usize = 256;

/// The first sample of each entry, and who took it.
type Samples = BTreeMap<(u64, u64), (NodeId, Sample)>;

#[derive(Default)]
pub(crate) struct Agreement {
    shards: FxHashMap<ShardId, Samples>,
    pub(crate) comparisons: u64,
}

impl Agreement {
    /// Panics if another replica had another state there.
    pub(crate) fn check(&mut self, node: NodeId, shard: ShardId, sample: Sample) {
        let samples = self.shards.entry(shard).or_default();
        if let Some((other, theirs)) = samples.get(&sample.entry) {
            let differing = sample.tables.iter().zip(&theirs.tables).filter(|(ours, theirs)| ours != theirs);
            let tables: Vec<_> = differing.map(|((name, _), _)| name).collect();
            let index = sample.entry.0;
            assert!(
                tables.is_empty(),
                "{node:?} and {other:?} differ in {tables:?} of {shard:?} after entry {index}"
            );
            self.comparisons += 1;
        } else {
            samples.insert(sample.entry, (node, sample));
            if samples.len() > SAMPLES_KEPT {
                samples.pop_first();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_proto::TableDigest;

    use super::*;

    #[test]
    #[should_panic = r#"NodeId(2) and NodeId(0) differ in ["inbox"]"#]
    fn only_samples_of_one_entry_must_be_equal() {
        let mut agreement = Agreement::default();
        for (node, entry, hash) in [(0, (5, 1), 7), (1, (5, 2), 8), (1, (5, 1), 7), (2, (5, 1), 8)] {
            let tables = vec![
                ("time", TableDigest::default()),
                ("inbox", TableDigest { hash, ..TableDigest::default() }),
            ];
            agreement.check(NodeId(node), ShardId(0), Sample { entry, tables });
        }
    }
}
