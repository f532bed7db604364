//! Decides whether a repeat has the same content. A program that restarts may write a map's entries in another order.

mod sorted;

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
    let content = match Shape::cached::<M>().has_map.then(|| to_json(message)) {
        None => None,
        Some(Ok(text)) => Some(sorted_json(&text)?),
        // JSON has no keys that are tuples, and no infinite numbers.
        Some(Err(_)) => {
            let fields = sorted::postcard(message).map_err(CodecError::new)?;
            Some([&letter.payload[..letter.payload.len().saturating_sub(fields.len())], &fields].concat())
        }
    };
    with_id(id, letter, content)
}

pub(crate) fn json(id: &str, to: Address, message: Json<'_>) -> Result<(Letter, SendId), CodecError> {
    with_id(id, json_letter(to, message, None)?, Some(sorted_json(message.text)?))
}

/// Without `content`, the payload is compared.
fn with_id(id: &str, letter: Letter, content: Option<Vec<u8>>) -> Result<(Letter, SendId), CodecError> {
    let id = SendId::new(id, letter.kind, content.as_deref().unwrap_or(&letter.payload));
    Ok((letter, id.map_err(CodecError::new)?))
}

fn sorted_json(text: &str) -> Result<Vec<u8>, CodecError> {
    let mut sorted = Vec::with_capacity(text.len() + 16);
    write_sorted(text.trim(), 0, &mut sorted).map_err(CodecError::new)?;
    Ok(sorted)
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

    #[test]
    fn no_fields_are_the_same_as_null_and_as_nothing_else() {
        let kind = json("job-1", TO, Json { kind: "job", text: "{}" }).unwrap().0.kind;
        let [empty, null, list] = ["{ }", "null", "[]"].map(id_of);
        assert!(empty.repeats(&null, kind) && null.of_question().repeats(&empty.of_question(), kind));
        assert!(!empty.repeats(&list, kind) && !list.repeats(&null, kind));
        assert!(!empty.of_question().repeats(&null, kind) && !empty.repeats(&null.of_question(), kind));
    }

    #[derive(serde::Serialize, serde::Deserialize, PartialEq, Eq, Hash, PartialOrd, Ord)]
    enum Place {
        Quay,
        Stack { block: String, row: i32 },
        Ship(Option<u16>, Vec<u8>),
    }

    fn places(count: i32) -> impl Iterator<Item = ((Place, u64), f64)> {
        let place = |at: i32| match at % 5 {
            0 => Place::Quay,
            1 | 2 => {
                Place::Stack { block: "b".repeat(at as usize % 3) + &(at % 4).to_string(), row: 150 - at }
            }
            _ => Place::Ship((at % 2 == 0).then_some(at as u16), vec![at as u8; at as usize % 4]),
        };
        (0..count).map(move |at| ((place(at), at as u64 * 77), f64::INFINITY))
    }

    #[test]
    fn a_map_that_json_cannot_hold_is_the_same_whatever_its_order() {
        #[derive(serde::Serialize, serde::Deserialize)]
        struct Job(Vec<HashMap<(Place, u64), f64>>);
        crate::messages!(Job = "job");
        let id_of = |count| typed("job-1", TO, &Job(vec![places(count).collect()])).unwrap().1;
        assert_eq!(id_of(300), id_of(300));
        assert_ne!(id_of(300), id_of(301));
    }

    #[test]
    fn such_a_map_that_is_in_order_has_the_id_that_0_8_0_gave_it() {
        #[derive(serde::Serialize, serde::Deserialize)]
        struct Job(BTreeMap<(Place, u64), f64>, char, (), bool);
        crate::messages!(Job = "job");
        let (letter, id) = typed("job-1", TO, &Job(places(300).collect(), 'å', (), true)).unwrap();
        assert_eq!(Ok(id), SendId::new("job-1", letter.kind, &letter.payload));
    }
}
