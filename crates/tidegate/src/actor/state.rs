//! Saved state: a version, the fingerprint of its type, then the value in postcard.

use serde::{Serialize, de::DeserializeOwned};
use tidegate_proto::{append_postcard, name_hash};

use crate::{payload, reflect, shape::Shape};

type Migration<T> = Box<dyn Fn(&[u8]) -> Result<T, String> + Send + Sync>;

/// One version of a state's type.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edition {
    pub(crate) version: u32,
    pub(crate) fingerprint: u32,
    /// What releases before 0.4.0 saved instead: a hash of the top-level fields' names.
    pub(crate) fields: u32,
}

impl Edition {
    fn of<T: DeserializeOwned>(version: u32, shape: &Shape) -> Self {
        let fields = name_hash(&reflect::field_names::<T>().join(","));
        Self { version, fingerprint: shape.fingerprint, fields }
    }

    fn read<T: DeserializeOwned>(self, saved: &[u8]) -> Result<T, String> {
        let is_known = |mark: &[u8; 4]| [self.fingerprint, self.fields].contains(&u32::from_le_bytes(*mark));
        let (_, value) = saved
            .split_first_chunk()
            .filter(|(mark, _)| is_known(mark))
            .ok_or("it was saved as another type")?;
        payload::read_state(value)
    }
}

/// Saves a `T`, and reads every shape that it has had.
pub(super) struct Shapes<T> {
    what: String,
    shape: Shape,
    current: Edition,
    migrations: Vec<(Edition, Migration<T>)>,
}

impl<T: Serialize + DeserializeOwned> Shapes<T> {
    pub(super) fn new(what: String, version: u32) -> Self {
        let shape = Shape::of::<T>();
        Self { what, current: Edition::of::<T>(version, &shape), shape, migrations: Vec::new() }
    }

    pub(super) fn add_migration<Old: DeserializeOwned>(
        &mut self,
        version: u32,
        migrate: impl Fn(Old) -> T + Send + Sync + 'static,
    ) {
        let old = Edition::of::<Old>(version, &Shape::of::<Old>());
        self.migrations.push((old, Box::new(move |saved| old.read(saved).map(&migrate))));
    }

    /// Those that it can read, starting with the one that it writes.
    pub(super) fn editions(&self) -> Vec<Edition> {
        std::iter::once(self.current).chain(self.migrations.iter().map(|&(old, _)| old)).collect()
    }

    /// Why no program could be trusted with this state, if there is a reason.
    pub(super) fn flaw(&self) -> Option<String> {
        let (what, editions) = (&self.what, self.editions());
        let mut twice = editions.iter().enumerate();
        let twice =
            twice.find(|&(at, it)| editions[..at].iter().any(|earlier| earlier.version == it.version));
        let twice = twice.map(|(_, Edition { version, .. })| {
            format!("{what} has two types for version {version}; give each type a version of its own")
        });
        twice.or_else(|| self.shape.blind_spot.as_ref().map(|why| format!("in {what}, {why}")))
    }

    /// A state that only its memory could give back would be lost at the next takeover, so each is read back.
    /// But not if `out` ends up as `readable`, which has been read before.
    pub(super) fn save(&self, value: &T, readable: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        let Edition { version, fingerprint, .. } = self.current;
        let mut write = || {
            self.shape.vet(value)?;
            append_postcard(&(version, fingerprint.to_le_bytes()), out).map_err(payload::explain)?;
            let start = out.len();
            append_postcard(value, out).map_err(payload::explain)?;
            if **out == *readable {
                return Ok(());
            }
            payload::read_state::<T>(&out[start..]).map(drop).map_err(|why| format!("unreadable: {why}"))
        };
        write().map_err(|why: String| format!("cannot save {}: {why}", self.what))
    }

    pub(super) fn load(&self, saved: &[u8]) -> Result<T, String> {
        let (what, current) = (&self.what, self.current.version);
        let (version, rest) =
            postcard::take_from_bytes::<u32>(saved).map_err(|why| format!("cannot read {what}: {why}"))?;
        if version == current {
            return self.current.read(rest).map_err(|why| {
                format!("cannot read {what}: {why}; if its shape has changed, raise its version and add a migration")
            });
        }
        let Some((_, migrate)) = self.migrations.iter().find(|(old, _)| old.version == version) else {
            return Err(format!(
                "{what} was saved as version {version}, but this program has version {current} and no \
                 migration from {version}; add one, or run the program that saved it"
            ));
        };
        migrate(rest).map_err(|why| format!("cannot migrate {what} from version {version}: {why}"))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use serde::Deserialize;

    use super::*;

    thread_local!(static READS: Cell<u32> = const { Cell::new(0) });

    #[derive(Serialize, Deserialize)]
    #[serde(try_from = "u8")]
    struct Low(u8);

    impl TryFrom<u8> for Low {
        type Error = &'static str;

        fn try_from(number: u8) -> Result<Self, Self::Error> {
            READS.set(READS.get() + 1);
            if number < 100 { Ok(Self(number)) } else { Err("too high") }
        }
    }

    #[test]
    fn only_a_state_that_has_changed_is_read_back() {
        let (shapes, mut saved) = (Shapes::new("it".into(), 1), Vec::new());
        shapes.save(&Low(1), &[], &mut saved).unwrap();
        let save = |number| {
            READS.set(0);
            (shapes.save(&Low(number), &saved, &mut Vec::new()).is_ok(), READS.get())
        };
        assert_eq!([1, 2, 200].map(save), [(true, 0), (true, 1), (false, 1)]);
    }
}
