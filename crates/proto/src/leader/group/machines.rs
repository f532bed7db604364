//! A member votes for no turn whose command its shard knows that the machine will not get. Its partners would move alone.

use crate::{
    Address, Letter, Priority, Reason,
    brake::Line,
    leader::{
        context::{Context, View},
        gateways,
        stops::{self, braking::commands_stop},
    },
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
        if let Effect::Send { letter: Letter { to: Address::Endpoint(endpoint), .. }, terms, .. } = *effect
            && !is_note(view, Line { endpoint, slot }, terms.priority)
            && stops::moves_machine(view, Line { endpoint, slot })
            && !commands_stop(view, effect)
        {
            stops::check_hold(view, gateways::line(view, slot, endpoint)?, ops)?;
            let (_, gateway) = view.state.gateway(endpoint).ok_or(Reason::NotAttached)?;
            // A new gateway hands over nothing until all that was sent to its predecessor has expired.
            if view.now.lower < gateway.clear_at
                || !cx.presence.takes_commands(view.host.net.now(), endpoint, gateway)
            {
                return Err(Reason::NotAttached);
            }
        }
    }
    Ok(())
}

/// An endpoint that is no actor's own may be a display or a shared machine. Only the priority tells which.
fn is_note(view: View, Line { endpoint, slot }: Line, priority: Priority) -> bool {
    matches!(priority, Priority::Normal | Priority::Bulk)
        && view.host.net.cluster.endpoints.get(endpoint.0 as usize).is_some_and(|it| it.actor.is_none())
        && view.host.rules.trips().of(view.actor(slot)).all(|trip| trip.endpoint != endpoint)
}
