//! Whether a resume's fields show that it is meant for a stop which its actor has not seen.
//!
//! Only a handler knows what the fields mean. If one of the two has all the other's fields, with the same values, nothing
//! in them can name another flag of the latch. In any other case the stop must have its turn.

use serde_json::Value;

/// `resume` is `None` if it cannot be read. If the two `are_variants` of one type, their tags differ and do not count.
pub(crate) fn is_for(resume: Option<&Value>, stop: &Value, are_variants: bool) -> bool {
    is_bare(stop, are_variants)
        || resume.is_some_and(|it| is_within(it, stop, are_variants) || is_within(stop, it, are_variants))
}

fn is_bare(message: &Value, is_variant: bool) -> bool {
    message.is_null()
        || message.as_object().is_some_and(|it| it.is_empty())
        || is_variant && message.is_string()
}

fn is_within(part: &Value, whole: &Value, are_variants: bool) -> bool {
    let (Value::Object(ours), Value::Object(theirs)) = (part, whole) else {
        return is_bare(part, are_variants) || part == whole;
    };
    let others = Vec::from_iter(ours.iter().filter(|&(name, value)| theirs.get(name) != Some(value)));
    match others[..] {
        [] => true,
        [(name, tag)] if are_variants && theirs.contains_key(name) => tag.is_string(),
        [(_, fields)] if are_variants && ours.len() == 1 && theirs.len() == 1 => {
            theirs.values().all(|whole| is_within(fields, whole, false))
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_resume_is_for_a_stop_only_if_one_has_all_the_others_fields() {
        let stop = json!({ "zone": "a", "why": "gate" });
        for (resume, is_meant) in [
            (json!(null), true),
            (json!({}), true),
            (json!({ "zone": "a" }), true),
            (json!({ "zone": "a", "why": "gate", "by": "joe" }), true),
            (json!({ "zone": "a", "by": "joe" }), false),
            (json!({ "zone": "b" }), false),
            (json!({ "zones": ["a"] }), false),
            (json!("a"), false),
        ] {
            assert_eq!(is_for(Some(&resume), &stop, false), is_meant, "{resume}");
            assert!(is_for(Some(&resume), &json!({}), false), "{resume}");
        }
        assert!(!is_for(None, &stop, false) && is_for(None, &json!(null), false));
        assert!(!is_for(Some(&json!("b")), &json!("a"), false));
    }

    #[test]
    fn the_tags_of_an_enum_do_not_count() {
        for (resume, stop, is_meant) in [
            (json!("Resume"), json!("Stop"), true),
            (json!("Resume"), json!({ "Stop": { "zone": "a" } }), true),
            (json!({ "Resume": { "zone": "a" } }), json!({ "Stop": { "zone": "a" } }), true),
            (json!({ "Resume": { "zone": "b" } }), json!({ "Stop": { "zone": "a" } }), false),
            (json!({ "Resume": "b" }), json!({ "Stop": "a" }), false),
            (json!({ "is": "resume", "zone": "a" }), json!({ "is": "stop", "zone": "a" }), true),
            (json!({ "is": "resume", "zone": "b" }), json!({ "is": "stop", "zone": "a" }), false),
        ] {
            assert_eq!(is_for(Some(&resume), &stop, true), is_meant, "{resume} {stop}");
        }
    }
}
