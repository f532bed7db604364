//! Terms, reports and commands as plain names and numbers, for the command line and other languages.

use std::{borrow::Cow, time::Duration};

use serde::{Deserialize, Serialize, de::IntoDeserializer};
use serde_json::value::RawValue;
use tidegate_proto::{Outcome, Priority, Reason, Span};

use crate::{Client, Command, Directory, Report};

/// A value that a person or a script gave cannot be used.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(String);

/// The priority of this name, such as `"safety"`.
pub fn priority(name: &str) -> Result<Priority, Invalid> {
    Priority::deserialize(name.into_deserializer())
        .map_err(|why: serde::de::value::Error| Invalid(why.to_string()))
}

/// The name of a priority.
pub fn priority_name(priority: Priority) -> &'static str {
    match priority {
        Priority::Safety => "safety",
        Priority::Control => "control",
        Priority::Normal => "normal",
        Priority::Bulk => "bulk",
    }
}

/// Reads the value of the field or argument `name` as milliseconds.
pub fn from_ms(name: &str, ms: f64) -> Result<Duration, Invalid> {
    let longest = Duration::from_secs(u32::MAX.into());
    let duration = Duration::try_from_secs_f64(ms / 1e3).ok().filter(|duration| *duration <= longest);
    duration.ok_or_else(|| Invalid(format!("{name} must be from 0 to 4e12 milliseconds, not {ms:?}")))
}

fn to_ms(span: Span) -> f64 {
    span.0 as f64 / 1e6
}

/// A [`Report`].
#[derive(Debug, Serialize)]
pub struct PlainReport<'a> {
    /// The recipient's name.
    pub to: Cow<'a, str>,
    /// `accepted`, `delivered`, `refused`, `missed` or `unconfirmed`.
    pub outcome: &'static str,
    /// Whether no further report follows.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// The name of the [`Reason`] for a failure, in snake case.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// That reason in words.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// When to try again after `overloaded`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<f64>,
    /// The least and the most time from a delivered message's turn to the arrival of this report.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub age_ms: Option<(f64, f64)>,
}

impl<'a> PlainReport<'a> {
    /// Looks the recipient up in `directory`.
    pub fn new(report: &Report, directory: &'a Directory) -> Self {
        let (outcome, age) = match report.outcome {
            Outcome::Accepted => ("accepted", None),
            Outcome::Delivered(age) => ("delivered", Some(age)),
            Outcome::Refused(_) => ("refused", None),
            Outcome::Missed(_) => ("missed", None),
            Outcome::Unconfirmed { .. } => ("unconfirmed", None),
        };
        let failure = report.failure();
        Self {
            to: directory.label(report.to),
            outcome,
            is_final: report.outcome.is_final(),
            reason: failure.map(Into::into),
            detail: failure.map(ToString::to_string),
            retry_after_ms: failure.and_then(Reason::retry_after).map(to_ms),
            age_ms: age.map(|age| (to_ms(age.least), to_ms(age.most))),
        }
    }
}

/// A [`Command`], at one moment.
#[derive(Debug, Serialize)]
pub struct PlainCommand<'a> {
    /// The name of the actor that sent it.
    pub from: Cow<'a, str>,
    /// The name of its kind.
    pub kind: String,
    /// Its fields.
    pub message: &'a RawValue,
    /// The name of its priority.
    pub priority: &'static str,
    /// See [`time_left_ms`].
    pub time_left_ms: f64,
}

impl<'a> PlainCommand<'a> {
    /// Fails for a reply to a typed send, which is not JSON.
    pub fn new(command: &'a Command, client: &'a Client) -> Result<Self, Invalid> {
        let from = client.directory().label(crate::Address::Actor(command.from));
        let (kind, message) =
            command.raw_json().ok_or_else(|| Invalid(format!("{from} sent a message that is not JSON")))?;
        let (priority, time_left_ms) = (priority_name(command.priority), time_left_ms(command, client));
        Ok(Self { from, kind, message, priority, time_left_ms })
    }
}

/// How long a command may still be acted on. Zero once it has expired.
pub fn time_left_ms(command: &Command, client: &Client) -> f64 {
    client.time_left(command).map_or(0.0, |left| to_ms(left.into()))
}
