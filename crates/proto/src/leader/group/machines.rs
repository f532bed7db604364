//! A member votes for no turn whose command its shard knows that the machine will not get. Its partners would move alone.

use crate::{
    Address, Letter, Reason,
    brake::Line,
    leader::{braking::commands_stop, context::Context, gateways, sets},
    program::Effect,
    state::Op,
};

/// Why a member's turn with these effects must fail. Its changes so far are `ops`, which may end a hold.
///
/// A stop for a machine fails no group, since a machine that cannot be commanded is braked already.
pub(in crate::leader) fn check(
    cx: &Context,
    slot: u32,
    effects: &[Effect],
    ops: &[Op],
) -> Result<(), Reason> {
    let view = cx.view();
    for effect in effects {
        if let Effect::Send { letter: Letter { to: Address::Endpoint(endpoint), .. }, .. } = *effect
            && sets::moves_machine(view, Line { endpoint, slot })
            && !commands_stop(view, effect)
        {
            sets::check_hold(view, gateways::line(view, slot, endpoint)?, ops)?;
            let (_, gateway) = view.state.gateway(endpoint).ok_or(Reason::NotAttached)?;
            // A new gateway hands over nothing until all that was sent to its predecessor has expired.
            if view.now.lower < gateway.clear_at
                || !cx.presence.takes_commands(view.host.net, endpoint, gateway)
            {
                return Err(Reason::NotAttached);
            }
        }
    }
    Ok(())
}
