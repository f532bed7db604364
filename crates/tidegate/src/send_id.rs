//! Decides whether a repeat has the same content. A program that restarts may write a map's entries in another order.

use std::collections::BTreeMap;

use serde_json::value::RawValue;
use tidegate_proto::{Address, Letter, SendId};

use crate::{
    CodecError, Json, Message,
    payload::{json_letter, letter},
    shape::{Shape, to_json},
};

/// Each level is read once more, so deeper ones are compared as they are written.
const DEPTH_MAX: usize = 8;

pub(crate) fn typed<M: Message>(id: &str, to: Address, message: &M) -> Result<(Letter, SendId), CodecError> {
    let letter = letter(to, message, None)?;
    // A map whose keys JSON cannot have is compared as it is written.
    let text = Shape::cached::<M>().has_map.then(|| to_json(message).ok()).flatten();
    with_id(id, letter, text.as_deref())
}

pub(crate) fn json(id: &str, to: Address, message: Json<'_>) -> Result<(Letter, SendId), CodecError> {
    with_id(id, json_letter(to, message, None)?, Some(message.text))
}

fn with_id(id: &str, letter: Letter, json: Option<&str>) -> Result<(Letter, SendId), CodecError> {
    let mut sorted = Vec::new();
    if let Some(text) = json {
        sorted.reserve(text.len() + 16);
        write_sorted(text.trim(), 0, &mut sorted).map_err(CodecError::new)?;
    }
    let id = SendId::new(id, letter.kind, if json.is_some() { &sorted } else { &letter.payload });
    Ok((letter, id.map_err(CodecError::new)?))
}

/// Writes valid JSON without its spaces, with one spelling of each string, and with its fields in order.
fn write_sorted(text: &str, depth: usize, out: &mut Vec<u8>) -> serde_json::Result<()> {
    match text.as_bytes() {
        [b'{', ..] if depth < DEPTH_MAX => {
            out.push(b'{');
            for (name, value) in serde_json::from_str::<BTreeMap<String, &RawValue>>(text)? {
                serde_json::to_writer(&mut *out, &name)?;
                write_sorted(value.get(), depth + 1, out)?;
            }
            out.push(b'}');
        }
        [b'[', ..] if depth < DEPTH_MAX => {
            out.push(b'[');
            for item in serde_json::from_str::<Vec<&RawValue>>(text)? {
                write_sorted(item.get(), depth + 1, out)?;
            }
            out.push(b']');
        }
        [b'"', ..] if text.contains('\\') => {
            serde_json::to_writer(&mut *out, &serde_json::from_str::<String>(text)?)?
        }
        bytes => out.extend_from_slice(bytes),
    }
    out.push(b',');
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use tidegate_proto::{ActorId, ShardId};

    use super::*;

    const TO: Address = Address::Actor(ActorId { shard: ShardId(0), slot: 0 });

    fn id_of(text: &str) -> SendId {
        json("job-1", TO, Json { kind: "job", text }).unwrap().1
    }

    #[test]
    fn json_is_the_same_whatever_its_spaces_escapes_and_order_of_fields() {
        let first = id_of(r#"{"to":"Å","legs":[{"a":1,"b":2},3]}"#);
        assert_eq!(first, id_of("\r\n{ \"legs\": [ {\"b\": 2, \"a\": 1}, 3 ], \"to\": \"\\u00c5\" }\n"));
        let others = [r#"{"to":"Å","legs":[3,{"a":1,"b":2}]}"#, r#"{"to":"Å ","legs":[{"a":1,"b":2},3]}"#];
        assert!(others.into_iter().all(|other| id_of(other) != first));
        assert_ne!(id_of("[1,23]"), id_of("[12,3]"));
        assert_ne!(id_of("100000000000000000000000000001"), id_of("100000000000000000000000000002"));
    }

    #[test]
    fn a_typed_message_is_the_same_whatever_the_order_of_its_maps() {
        #[derive(serde::Serialize, serde::Deserialize)]
        struct Job(HashMap<u32, u32>);
        crate::messages!(Job = "job");
        let id_of = |count| typed("job-1", TO, &Job((0..count).map(|it| (it, it)).collect())).unwrap().1;
        assert_eq!(id_of(50), id_of(50));
        assert_ne!(id_of(50), id_of(51));
    }
}
