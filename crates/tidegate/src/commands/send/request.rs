//! One line of `send`'s input.

use std::{
    borrow::Cow,
    time::{Duration, Instant},
};

use futures_lite::future::{self, block_on, poll_once};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::DefaultTerms;
use crate::{
    Address, AskError, Broadcast, Client, Command, Directory, Group, Json, Outcome, Priority, Report, Sender,
    Terms, client::Purpose, plain,
};

type Mistake = Box<dyn std::error::Error + Send + Sync>;

/// What came of a request.
pub(super) enum Response {
    Reports(Vec<Report>),
    /// With the recipients that are not known to be braked.
    Stop(Box<Response>, Vec<Address>),
    /// A safety message's turn may have ended this long after its deadline, as counted from the request.
    Late(Box<Response>, Duration),
    Answer(Command),
    Error(Mistake),
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Request<'a> {
    to: Option<Cow<'a, str>>,
    broadcast: Option<Cow<'a, str>>,
    ask: Option<Cow<'a, str>>,
    #[serde(borrow)]
    atomic: Option<Vec<Member<'a>>>,
    #[serde(borrow)]
    ordered: Option<Vec<Member<'a>>>,
    kind: Option<Cow<'a, str>>,
    #[serde(borrow)]
    message: Option<&'a RawValue>,
    id: Option<Cow<'a, str>>,
    priority: Option<Priority>,
    within_ms: Option<f64>,
    release_ms: Option<f64>,
    backdate_ms: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Member<'a> {
    to: String,
    kind: String,
    #[serde(borrow)]
    message: Option<&'a RawValue>,
}

impl<'a> Request<'a> {
    pub(super) fn parse(line: &'a [u8]) -> Result<Self, Mistake> {
        Ok(serde_json::from_slice(line)?)
    }

    pub(super) fn one(
        name: &'a str,
        kind: &'a str,
        message: &'a RawValue,
        broadcast: bool,
        ask: bool,
    ) -> Self {
        let named = |chosen: bool| chosen.then_some(name.into());
        let (to, broadcast, ask) = (named(!broadcast && !ask), named(broadcast), named(ask));
        Self { to, broadcast, ask, kind: Some(kind.into()), message: Some(message), ..Self::default() }
    }

    pub(super) fn with_id(self, id: Option<&'a str>) -> Self {
        Self { id: id.map(Into::into), ..self }
    }

    fn is_safety(&self, defaults: &DefaultTerms) -> bool {
        self.priority.unwrap_or(defaults.priority) == Priority::Safety
    }

    /// What a client must have reached to send it.
    pub(super) fn purpose(&self, directory: &Directory, defaults: &DefaultTerms) -> Purpose {
        let actor = self.to.as_ref().or(self.ask.as_ref()).and_then(|name| directory.any_actor(name).ok());
        match (actor, self.broadcast.as_ref().and_then(|name| directory.set(name).ok())) {
            _ if !self.is_safety(defaults) => Purpose::Unknown,
            (Some(actor), _) => Purpose::Stop(vec![actor], None),
            (None, Some(set)) => {
                let is_changing = directory.cluster().dynamic_sets.contains_key(&set.0);
                Purpose::Stop(directory.addressees(set).into(), is_changing.then_some(set.0))
            }
            (None, None) => Purpose::Unknown,
        }
    }

    /// Sends it now, whenever the response is awaited.
    ///
    /// A safety message that was `asked` for before the client had connected still gets its whole deadline, since a stop that has expired would
    /// set no latch. The response says if that made it late. A resume counts from then too, so it undoes no
    /// stop that came while it waited.
    pub(super) fn post(
        &self,
        client: &Client,
        (sender, asked): (&Sender, Option<Instant>),
        defaults: &DefaultTerms,
    ) -> Result<future::Boxed<Response>, Mistake> {
        let (mut terms, directory) = (self.terms(defaults)?, client.directory());
        terms.0.decided_before = asked.map(|it| it.elapsed().into()).unwrap_or_default();
        let sent: Broadcast = match (&self.to, &self.broadcast, &self.ask, &self.atomic, &self.ordered) {
            (Some(to), None, None, None, None) => {
                let to = Address::Actor(directory.any_actor(to)?);
                match &self.id {
                    Some(id) => sender.send_json_with_id(id, to, self.json()?, terms)?.into(),
                    None => sender.send_json(to, self.json()?, terms)?.into(),
                }
            }
            (None, _, None, ..) if self.id.is_some() => {
                return Err("only a single message, with `to` or `ask`, can have an `id`".into());
            }
            (None, Some(set), None, None, None) => {
                sender.broadcast_json(directory.set(set)?, self.json()?, terms)?
            }
            (None, None, Some(to), None, None) => {
                let to = Address::Actor(directory.any_actor(to)?);
                return Ok(ask(
                    sender.clone(),
                    self.id.as_deref().map(Into::into),
                    to,
                    self.json()?,
                    terms,
                    defaults.braked,
                ));
            }
            (None, None, None, Some(members), None) => {
                sender.send_group(self.group(Group::atomic(), members, client)?, terms)?.into()
            }
            (None, None, None, None, Some(members)) => {
                sender.send_group(self.group(Group::ordered(), members, client)?, terms)?.into()
            }
            _ => return Err("give exactly one of `to`, `broadcast`, `ask`, `atomic` and `ordered`".into()),
        };
        let (within, braked) = ((terms.0.deadline - terms.0.backdate).to_duration(), defaults.braked);
        let due = asked.filter(|_| self.is_safety(defaults)).and_then(|asked| asked.checked_add(within));
        Ok(Box::pin(async move {
            let reports = sent.outcomes().await;
            let turned = last_turn(&reports);
            let not_braked = if braked { Some(sent.not_braked().await) } else { None };
            // A brake is ahead of its turn, though word of it may come later.
            let last = turned.or_else(|| sent.last_braked().filter(|_| braked));
            let late = due.and_then(|due| last?.checked_duration_since(due));
            let response = match late {
                Some(by) => Response::Late(Response::Reports(reports).into(), by),
                None => Response::Reports(reports),
            };
            match not_braked {
                Some(not_braked) => Response::Stop(response.into(), not_braked),
                None => response,
            }
        }))
    }

    fn terms(&self, defaults: &DefaultTerms) -> Result<Terms, Mistake> {
        let given = |name, ms: Option<f64>| ms.map(|ms| plain::from_ms(name, ms)).transpose();
        let within = given("within_ms", self.within_ms)?.or(defaults.within);
        let within = within.ok_or("it has no deadline; give `within_ms`, or --within")?;
        Ok(Terms::new(self.priority.unwrap_or(defaults.priority), within)
            .release(given("release_ms", self.release_ms)?.unwrap_or(defaults.release))
            .backdate(given("backdate_ms", self.backdate_ms)?.unwrap_or_default()))
    }

    fn json(&self) -> Result<Json<'_>, Mistake> {
        Ok(json(self.kind.as_deref().ok_or("missing field `kind`")?, self.message))
    }

    fn group(&self, mut group: Group, members: &[Member<'_>], client: &Client) -> Result<Group, Mistake> {
        if self.kind.is_some() || self.message.is_some() {
            return Err("in a group, `kind` and `message` belong to each member".into());
        }
        for Member { to, kind, message } in members {
            group = group.with_json(client.directory().any_actor(to)?, json(kind, *message));
        }
        Ok(group)
    }
}

/// By when the turns had ended whose reports have just come. `None` if some had no turn, which is a failure anyway.
fn last_turn(reports: &[Report]) -> Option<Instant> {
    let age = |it: &Report| if let Outcome::Delivered(age) = it.outcome { Some(age.least) } else { None };
    Instant::now().checked_sub(reports.iter().map(age).min()??.to_duration())
}

fn json<'a>(kind: &'a str, message: Option<&'a RawValue>) -> Json<'a> {
    Json { kind, text: message.map_or("null", RawValue::get) }
}

fn ask(
    sender: Sender,
    id: Option<String>,
    to: Address,
    question: Json<'_>,
    terms: Terms,
    braked: bool,
) -> future::Boxed<Response> {
    let (kind, text) = (question.kind.to_owned(), question.text.to_owned());
    let mut response = Box::pin(async move {
        let (question, mut sent) = (Json { kind: &kind, text: &text }, None);
        let response = match sender.ask_json_keeping(id.as_deref(), to, question, terms, &mut sent).await {
            Ok(answer) => Response::Answer(answer),
            Err(AskError::NotDelivered(report)) => Response::Reports(vec![*report]),
            Err(why) => Response::Error(why.into()),
        };
        match sent.filter(|_| braked) {
            Some(sent) => Response::Stop(response.into(), Broadcast::from(sent).not_braked().await),
            None => response,
        }
    });
    // A question leaves when it is first polled, and must do so before the next line.
    match block_on(poll_once(&mut response)) {
        Some(ready) => Box::pin(future::ready(ready)),
        None => response,
    }
}
