//! A zone comes to be by being named, so a slip of the shift key would split one in two.

use std::collections::{BTreeMap, BTreeSet};

use tidegate_node::layout::Head;

use super::{Layout, PlanError, build::wrong};

impl Layout {
    /// Refuses two zones whose names differ only in case, unless the `agreed` version has both: a zone that has run
    /// cannot be renamed.
    pub(crate) fn check_zone_spelling(&self, agreed: Option<&Head>) -> Result<(), PlanError> {
        let known = BTreeSet::from_iter(agreed.iter().flat_map(|it| &it.nodes).map(|it| &it.spec.zone));
        let mut spellings = BTreeMap::new();
        for node in &self.cluster().nodes {
            let (zone, first) =
                (&node.zone, *spellings.entry(node.zone.to_lowercase()).or_insert(&node.zone));
            if zone != first && !known.contains(zone) {
                let problem =
                    format!("{} is in zone {zone:?}, and an earlier node in zone {first:?}", node.name);
                return Err(wrong("zone", problem, "spell them alike, or give a second zone another name"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidegate_node::layout::Texts;

    use crate::layout::{Node, Plan};

    #[test]
    fn zones_that_have_run_keep_their_spelling() {
        let mut plan = Plan::default();
        for (n, zone) in (0..).zip(["north", "north", "NORTH"]) {
            plan.node(Node::new(format!("n{n}"), ([127, 0, 0, 1], 7100 + 3 * n).into()).zone(zone));
        }
        let layout = plan.build().unwrap();
        assert!(layout.check_zone_spelling(None).is_err());
        assert!(layout.check_zone_spelling(Some(layout.draft(&Texts::default()).head())).is_ok());
    }
}
