//! What is said of sets waits while a step has no budget left, and during a [survey](super::survey). One envelope can
//! bring words about a thousand sets. Each is repeated until it is answered, so a wait is as harmless as a slow link.

use super::{RollCall, Sets};
use crate::{
    SETS_MAX,
    leader::context::Context,
    meter::{self, CHANGE, Slice},
    sets::{SetWord, StopWord},
};

/// Further words are dropped.
const WAITING_MAX: usize = 8 * SETS_MAX;
/// What hearing one takes, beside what its set's members add.
const WORD_COST: usize = 4 * CHANGE;

#[derive(Debug)]
pub(in crate::leader) enum Word {
    Set(SetWord),
    Stop(StopWord),
    Roll(RollCall),
}

impl Sets {
    pub(in crate::leader) fn hear(&mut self, cx: &mut Context, word: Word) {
        let is_at_once = match word {
            // A machine may be waiting for it.
            Word::Stop(StopWord::Seen { .. }) => true,
            Word::Stop(_) => self.survey.is_none(),
            Word::Set(_) | Word::Roll(_) => !self.is_behind() && meter::has_budget(),
        };
        if is_at_once {
            self.handle_word(cx, word);
        } else if self.unheard.len() < WAITING_MAX {
            self.unheard.push_back(word);
        }
    }

    fn handle_word(&mut self, cx: &mut Context, word: Word) {
        meter::add(WORD_COST);
        match word {
            Word::Set(word) => self.handle_set_word(cx, word),
            Word::Stop(word) => self.handle_stop_word(cx, word),
            Word::Roll(call) => self.rolls.answer(cx, call),
        }
    }

    /// Whether a step has left work for [`catch_up`](Self::catch_up).
    #[inline]
    pub(in crate::leader) fn is_behind(&self) -> bool {
        self.survey.is_some() || !self.unheard.is_empty()
    }

    pub(in crate::leader) fn catch_up(&mut self, cx: &mut Context) {
        let slice = Slice::begin();
        cx.urgency.hurry_if(self.holds_all());
        self.go_on_with_survey(cx, Some(slice));
        while self.survey.is_none()
            && !slice.is_over()
            && let Some(word) = self.unheard.pop_front()
        {
            self.handle_word(cx, word);
        }
    }
}
