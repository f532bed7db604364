//! Names the rule that held a message whose deadline passed before a new leader could ask.

use super::{A_PASS, RuleGate};
use crate::{
    Part, Reason,
    leader::{context::View, schedule::Item},
    rules::{Gate, READ_AT_ONCE_MAX},
};

impl RuleGate {
    /// The rule that would not have let this message run at its deadline, as far as the cells still show that.
    pub(in crate::leader) fn held_at_deadline(&self, view: View, item: &Item) -> Option<Reason> {
        let (from, message) =
            item.work.seen().filter(|it| item.part == Part::Body && self.watches(it.1.kind))?;
        let subject = self.subject_at_gate(view, item, from, message);
        let has_keys = message.payload.len() <= READ_AT_ONCE_MAX
            || self.keys_of(message.kind).is_none_or(|keys| keys.fields.is_empty());
        if has_keys && self.permits_dropped <= message.expires() {
            let footprint = self.footprint(&**view.host.program, &subject);
            let then = view.now + (message.expires() - view.now.upper);
            if let Gate::Closed { reason, .. } = self.gate(&view.state.cells, &subject, &footprint, then) {
                return Some(reason);
            }
        }
        self.shared_rule(&subject, A_PASS).filter(|_| message.group.is_none())
    }
}
