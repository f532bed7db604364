//! Turns a send into messages on streams, or refuses it while it has not left.

use rustc_hash::FxHashSet;

use super::{Message, Outbound, Party, StreamKey, Track, local_part};
use crate::{
    Address, Age, BYTES_MAX, COMMAND_LIFE_MAX, ClientId, Cluster, EndpointId, GROUP_MEMBERS_MAX, HORIZON,
    Letter, Moment, Priority, Reason, SAFETY_BYTES_MAX, Span, Term, Terms, Ticket,
    group::{GroupId, GroupMembership},
    wire::line::MARK_BYTES_MAX,
};

#[derive(Debug)]
pub(crate) struct Posting {
    pub stream: StreamKey,
    pub message: Message,
}

/// Who sends, and when.
pub(crate) struct Poster<'a> {
    pub from: Address,
    /// When the turn started, or the client was called.
    pub at: Moment,
    pub cluster: &'a Cluster,
    pub outbound: &'a mut Outbound,
    pub attached: &'a dyn Fn(EndpointId) -> Option<ClientId>,
}

impl Poster<'_> {
    pub(crate) fn letter(&mut self, letter: &Letter, terms: &Terms) -> Result<Posting, Reason> {
        self.letter_in_turn(letter, terms, None)
    }

    /// Likewise in a turn that may handle a message of an `asker`.
    pub(crate) fn letter_in_turn(
        &mut self,
        letter: &Letter,
        terms: &Terms,
        asker: Option<Address>,
    ) -> Result<Posting, Reason> {
        let message = self.message(letter, terms)?;
        let stream = self.stream_for(letter.to, Track::for_letter(letter, terms), &message, terms, asker)?;
        Ok(Posting { stream, message })
    }

    /// Likewise, but takes the payload out of the letter unless it is refused. To share one costs two locked instructions.
    #[inline]
    pub(crate) fn take(&mut self, letter: &mut Letter, terms: &Terms) -> Result<Posting, Reason> {
        let (mut message, track) = (self.without_payload(letter, terms)?, Track::for_letter(letter, terms));
        message.payload = std::mem::take(&mut letter.payload);
        match self.stream_for(letter.to, track, &message, terms, None) {
            Ok(stream) => Ok(Posting { stream, message }),
            Err(reason) => {
                letter.payload = message.payload;
                Err(reason)
            }
        }
    }

    /// Says if it would refuse a letter like this one now, whose payload is yet to be made. It takes no room.
    #[inline]
    pub(crate) fn foresee(&mut self, letter: &Letter, terms: &Terms) -> Result<(), Reason> {
        let message = self.without_payload(letter, terms)?;
        let usual = StreamKey { party: self.party(letter.to)?, track: Track::for_letter(letter, terms) };
        let stream = self.outbound.clear_stream(usual, &message);
        self.outbound.make_room::<false>(stream, &message, false, self.at.upper, &self.cluster.settings)
    }

    #[inline]
    fn stream_for(
        &mut self,
        to: Address,
        track: Track,
        message: &Message,
        terms: &Terms,
        asker: Option<Address>,
    ) -> Result<StreamKey, Reason> {
        let is_reply = asker == Some(to) && matches!(to, Address::Actor(_));
        let track = if is_reply { track.for_reply() } else { track };
        let stream = self.outbound.clear_stream(StreamKey { party: self.party(to)?, track }, message);
        self.outbound.make_room::<true>(stream, message, is_reply, self.at.upper, &self.cluster.settings)?;
        self.outbound.book_report(stream, message, &self.cluster.settings)?;
        if terms.unbatched && !stream.track.is_safety() {
            self.outbound.urge(stream);
        }
        Ok(stream)
    }

    /// A letter as a message, which is on no stream yet.
    pub(crate) fn message(&self, letter: &Letter, terms: &Terms) -> Result<Message, Reason> {
        self.without_payload(letter, terms)
            .map(|message| Message { payload: letter.payload.clone(), ..message })
    }

    #[inline]
    fn without_payload(&self, letter: &Letter, terms: &Terms) -> Result<Message, Reason> {
        check_terms(letter, terms, self.cluster.settings.tick)?;
        let backdate = terms.backdate.max(Span::ZERO);
        let life = if let Address::Endpoint(_) = letter.to { backdate + COMMAND_LIFE_MAX } else { HORIZON };
        if terms.release >= life {
            return Err(Reason::DeadlineTooFar);
        }
        let given_after = backdate - terms.decided_before;
        Ok(Message {
            sender: local_part(self.from),
            target: local_part(letter.to),
            kind: letter.kind,
            payload: Default::default(),
            sent: self.at.before(Age { least: backdate, most: backdate }),
            // An overdue stop expires as it leaves, so that its refusal has the usual time to come back.
            deadline: terms.deadline.max(backdate + Span(1)).min(life),
            release: terms.release,
            given_after: if may_trip(letter, terms) { given_after } else { given_after.min(Span::ZERO) },
            group: None,
            send_id: None,
        })
    }

    /// All of a group's messages, or the place of the member at fault and the reason that refuses them all.
    pub(crate) fn group(
        &mut self,
        ticket: Ticket,
        letters: &[Letter],
        ordered: bool,
        terms: &Terms,
    ) -> Result<Vec<Posting>, (usize, Reason)> {
        if terms.priority == Priority::Safety {
            return Err((0, Reason::SafetyCannotWait));
        } else if letters.len() > GROUP_MEMBERS_MAX {
            return Err((0, Reason::TooLarge { limit: GROUP_MEMBERS_MAX as u32 }));
        }
        let mut seen = FxHashSet::default();
        let member = |(at, letter): (usize, &Letter)| match letter.to {
            Address::Actor(actor) if seen.insert(actor) => Ok(actor),
            _ => Err((at, Reason::InvalidGroup)),
        };
        let members = letters.iter().enumerate().map(member).collect::<Result<Vec<_>, _>>()?;
        let memberships = GroupMembership::of(
            GroupId { ticket: self.outbound.name_group(ticket), from: self.from, term: Term(0) },
            &members,
            ordered,
            terms.deadline,
        );
        let post = |(at, (letter, membership))| {
            let mut posting = self.letter(letter, terms).map_err(|reason| (at, reason))?;
            posting.message.group = Some(Box::new(membership));
            Ok(posting)
        };
        letters.iter().zip(memberships).enumerate().map(post).collect()
    }

    #[inline]
    fn party(&self, to: Address) -> Result<Party, Reason> {
        match (to, self.from) {
            (Address::Actor(actor), _) if self.cluster.shard(actor.shard).is_some() => {
                Ok(Party::Shard(actor.shard))
            }
            (Address::Client { client, .. }, Address::Actor(_)) => Ok(Party::Client(client)),
            (Address::Endpoint(endpoint), Address::Actor(_))
                if (endpoint.0 as usize) < self.cluster.endpoints.len() =>
            {
                (self.attached)(endpoint).map(Party::Client).ok_or(Reason::NotAttached)
            }
            _ => Err(Reason::NoSuchTarget),
        }
    }
}

/// A stop leaves even if it is overdue, since its trip still brakes the machine. Its shard refuses the message, and owes the turn.
fn may_trip(letter: &Letter, terms: &Terms) -> bool {
    terms.priority == Priority::Safety && matches!(letter.to, Address::Actor(_))
}

/// Refuses what no receiver could take, whatever its load.
#[inline]
pub(crate) fn check_terms(letter: &Letter, terms: &Terms, tick: Span) -> Result<(), Reason> {
    let safety = terms.priority == Priority::Safety;
    let marked = if let Address::Endpoint(_) = letter.to { MARK_BYTES_MAX } else { 0 };
    let limit = if safety { SAFETY_BYTES_MAX } else { BYTES_MAX - marked };
    let backdate = terms.backdate.max(Span::ZERO);
    if crate::sizes::exceeds(limit, letter.kind, &letter.payload) {
        return Err(Reason::TooLarge { limit: limit as u32 });
    } else if terms.deadline > HORIZON {
        return Err(Reason::DeadlineTooFar);
    } else if safety && terms.release > Span::ZERO {
        return Err(Reason::SafetyCannotWait);
    } else if terms.deadline <= backdate.max(terms.release) && !may_trip(letter, terms) {
        return Err(Reason::DeadlineTooShort { shortest: backdate.max(terms.release) + tick });
    }
    Ok(())
}
