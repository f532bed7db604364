//! The small values of a scenario file. Each is checked as it is read, so its error has its line.

use std::time::Duration;

use serde::Deserialize;

/// Far beyond any drill, and small enough that sums of nanoseconds cannot overflow.
const LONGEST: Duration = Duration::from_secs(366 * 24 * 3600);

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(crate) struct Length(pub(crate) Duration);

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(crate) struct SignedNanos(pub(crate) i64);

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "f64")]
pub(crate) struct Share(pub(crate) f64);

impl TryFrom<toml::Value> for SignedNanos {
    type Error = String;
    fn try_from(value: toml::Value) -> Result<Self, String> {
        let wrong = || format!("{value} is no duration; write one such as \"250us\", \"20ms\" or \"60s\"");
        let text = value.as_str().ok_or_else(wrong)?.trim();
        let (sign, digits) = match text.strip_prefix('-') {
            Some(digits) => (-1, digits),
            None => (1, text.trim_start_matches('+')),
        };
        match humantime::parse_duration(digits).map_err(|_| wrong())? {
            length if length > LONGEST => Err(format!("{value} is too long; the limit is a year")),
            length => Ok(Self(sign * length.as_nanos() as i64)),
        }
    }
}

impl TryFrom<toml::Value> for Length {
    type Error = String;
    fn try_from(value: toml::Value) -> Result<Self, String> {
        let nanos = u64::try_from(SignedNanos::try_from(value)?.0);
        Ok(Self(Duration::from_nanos(nanos.map_err(|_| "this cannot be negative; remove the minus sign")?)))
    }
}

impl TryFrom<f64> for Share {
    type Error = String;
    fn try_from(share: f64) -> Result<Self, String> {
        if (0.0..=1.0).contains(&share) {
            Ok(Self(share))
        } else {
            Err(format!("{share} is no share; write a number from 0 to 1, such as 0.01 for 1%"))
        }
    }
}
