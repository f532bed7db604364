//! How [`Settings`] are encoded. Every stored layout has them, and so do the digests by which files are known again.
//!
//! So a setting that came after 0.7.0 is written only if it differs from its default, behind its tag. Without any, the
//! bytes are those of 0.7.0. Neither a tag nor a default may ever change.

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, SeqAccess, Visitor},
    ser::SerializeTuple,
};

use super::Settings;
use crate::Span;

/// In the first number, beside `drift_ppm`. Release 0.7.0 cannot read that, and so refuses the layout.
const HAS_LATER: u64 = 1 << 32;

impl Settings {
    /// Each one's tag is its place.
    fn later(&self) -> [i64; 3] {
        [
            self.keep_ids_for.map_or(0, |it| it.0),
            self.keep_records_for.0,
            i64::try_from(self.topic_bytes).unwrap_or(i64::MAX),
        ]
    }

    fn set_later(&mut self, tag: u8, value: i64) -> Option<()> {
        match tag {
            0 => self.keep_ids_for = Some(Span(value)),
            1 => self.keep_records_for = Span(value),
            2 => self.topic_bytes = usize::try_from(value).ok()?,
            _ => return None,
        }
        Some(())
    }
}

impl Serialize for Settings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let usual = Self::default().later();
        let later = (0u8..).zip(self.later()).filter(|&(tag, value)| value != usual[usize::from(tag)]);
        let later = Vec::from_iter(later);
        let mut parts = serializer.serialize_tuple(if later.is_empty() { 1 } else { 2 })?;
        parts.serialize_element(&(
            u64::from(self.drift_ppm) | if later.is_empty() { 0 } else { HAS_LATER },
            (self.report_bound, self.settle_within, self.tick, self.takeover_delay),
            (self.planning_workers, self.shard_memory, self.replace_after),
        ))?;
        if !later.is_empty() {
            parts.serialize_element(&later)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for Settings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Settings;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("settings")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Settings, A::Error> {
        let cut_short = || de::Error::custom("the settings are cut short");
        let (first, times, others): (u64, _, _) = parts.next_element()?.ok_or_else(cut_short)?;
        let (report_bound, settle_within, tick, takeover_delay) = times;
        let (planning_workers, shard_memory, replace_after) = others;
        let mut settings = Settings {
            drift_ppm: u32::try_from(first & !HAS_LATER).map_err(de::Error::custom)?,
            report_bound,
            settle_within,
            tick,
            takeover_delay,
            planning_workers,
            shard_memory,
            replace_after,
            ..Settings::default()
        };
        if first & HAS_LATER != 0 {
            for (tag, value) in parts.next_element::<Vec<(u8, i64)>>()?.ok_or_else(cut_short)? {
                settings.set_later(tag, value).ok_or_else(|| de::Error::custom("a setting is unknown"))?;
            }
        }
        Ok(settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    type Of0_7_0 = (u32, Span, Span, Span, Span, u32, usize, Span);

    #[test]
    fn with_no_later_setting_the_bytes_are_those_of_0_7_0() {
        let [ms, s] = [Span::millis, Span::secs];
        let old: Of0_7_0 = (1_000, ms(50), s(60), ms(10), ms(4), 1, 256 << 20, s(1));
        assert_eq!(codec::exactly(&Settings::default()), codec::exactly(&old));
        assert_eq!(postcard::from_bytes(&codec::exactly(&(old, 7u8))), Ok((Settings::default(), 7u8)));
    }

    #[test]
    fn an_hour_for_ids_that_is_set_differs_from_none() {
        let settings = Settings { keep_ids_for: Some(Span::secs(3600)), ..Settings::default() };
        assert_eq!(postcard::from_bytes(&codec::exactly(&settings)), Ok(settings));
    }

    #[test]
    fn a_later_setting_is_read_back_and_refused_by_0_7_0() {
        for tag in 0..Settings::default().later().len() as u8 {
            let mut settings = Settings::default();
            settings.set_later(tag, 12_345).unwrap();
            let bytes = codec::exactly(&(&settings, 7u8));
            assert_eq!(postcard::from_bytes(&bytes), Ok((settings, 7u8)));
            assert!(postcard::from_bytes::<Of0_7_0>(&bytes).is_err());
        }
    }
}
