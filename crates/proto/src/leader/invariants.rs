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
    }
}
