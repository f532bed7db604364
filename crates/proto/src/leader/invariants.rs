//! What holds for a leader between steps: each component's own invariants, and those that span two.

use super::Leader;
use crate::{invariants::Check, state::State};

impl Leader {
    pub(crate) fn check_invariants(&self, check: Check, state: &State) {
        self.owed.check_invariants(check, state);
        self.agenda.check_invariants(check);
    }
}
