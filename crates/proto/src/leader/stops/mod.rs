//! A leader's part in stops: which stand, who may end them, and what may move meanwhile.
//!
//! | A line about | belongs in |
//! |---|---|
//! | what a stop's turn sends to the gateways | [`braking`] |
//! | the row that a stop writes, the resume that ends it, and the bar on commands | [`table`], and [`gone`] for lost holders |
//! | a stop that comes without its message | [`late`], or [`defaults`] if its sender is unknown |
//! | a machine that may lack a stop | [`holds`], and for each cause [`parking`], [`restarted`], [`restored`], [`visitors`] |
//! | the trips that a dynamic set keeps for its joiners | [`news`], [`primary_owner`], [`standing`], [`takers`] |
//! | the stops that a set's new member takes from the others | [`additions`], [`leavers`] |
//! | the stops of earlier releases | [`former`] |
//!
//! [`crate::brake`] carries a stop to its gateway and its leader, and [`sets`](super::sets) says who is in a set.

pub(super) mod additions;
pub(super) mod braking;
pub(super) mod defaults;
pub(super) mod former;
pub(super) mod gone;
pub(super) mod holds;
pub(super) mod late;
pub(super) mod leavers;
pub(super) mod news;
pub(super) mod parking;
pub(super) mod primary_owner;
pub(super) mod restarted;
mod restored;
pub(super) mod standing;
pub(super) mod table;
pub(super) mod takers;
pub(super) mod visitors;

pub(super) use self::{
    defaults::fall_back_on_default,
    former::meet_keys,
    gone::{ask_after, stopping_actors, was_gone},
    holds::{
        bar_safety_commands, check_hold, hold, holds_endpoint, note_resume, planned_resume, report_hold,
    },
    late::{Taken, take_stop},
    leavers::note_retiring,
    news::{adopted_news, alarm_offer, broadcast_news, overhear, possible_stops, set_news, turn_news},
    parking::{is_parked_endpoint, obey_parking, park_again},
    restarted::{
        awaits_release, brake_restarted, is_resume_before_release, moves_machine, note_loss, note_restart,
        release_restart, restart_refusal, restarted_at,
    },
    restored::{
        is_for_loss, is_restored, note_later_shard, note_restore, note_second_copy, note_witness,
        skip_lost_slots, stop_restored_machines,
    },
    standing::{lost_count_at, release_stops},
    table::{holds_stopped, note_turn},
};
