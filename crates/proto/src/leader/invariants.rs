//! What holds for a leader between steps: each component's own invariants, and those that span two.

use super::Leader;
use crate::{invariants::Check, state::State};

impl Leader {
    pub(crate) fn check_invariants(&self, check: Check, state: &State) {
        self.traces.check_invariants();
        self.unresumed.check_invariants();
        self.sets.check_invariants(check, state);
        self.gateways.check_invariants(check, state);
        self.rules.check_invariants(check, state, &self.agenda);
        self.owed.check_invariants(check, state, &self.agenda);
        self.agenda.check_invariants(check);
        self.admission.check_invariants(check, state);
        if check.scans(self.participant.len() * 4 + self.coordinator.len()) {
            let id = |member| Some(self.agenda.get(member)?.message()?.0);
            self.participant
                .check_invariants(|member| id(member).is_some_and(|id| state.provisionals.contains_key(&id)));
            self.coordinator.check_invariants(|group| state.decisions.get(&group));
        }
    }
}
