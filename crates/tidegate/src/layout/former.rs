//! Keeps the layout on which release 0.6.0 last ran, since a shard may have its first leader long after the upgrade.

use std::path::Path;

use tidegate_node::{
    Record,
    layout::{Stored, Version},
    read_stored_layout,
};

const FILE: &str = "former-layout.txt";

/// That layout, with the record that keeps it. `None` if 0.6.0 has not run on this data, or its layout is damaged.
pub(crate) fn read(data: &Path) -> Result<Option<(Version, Record)>, tidegate_node::Error> {
    let kept = Record::peek(data, FILE).map_err(|why| tidegate_node::Error::Open(why.into()))?;
    // Every later release writes a token, and does so after its records.
    let stored = match kept.text.is_empty() && !data.join("token.txt").exists() {
        true => Some(read_stored_layout(data)?),
        false => hex::decode(kept.text.trim()).ok().and_then(|bytes| Stored::decode(&bytes)),
    };
    let record = |stored: &Stored| Record::new(FILE, hex::encode(&stored.encode()[..]) + "\n");
    Ok(stored.and_then(|stored| Some((stored.agreed.clone()?, record(&stored)))))
}
