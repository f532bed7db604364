#![allow(dead_code)]

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    net::SocketAddr,
    num::NonZeroU32,
    time::Duration,
};

use serde::Deserialize;

use super::*;

fn text<T: DeserializeOwned>() -> String {
    let mut survey = Survey::default();
    let text = survey.describe(&look::<T>);
    assert_eq!(survey.blind_spot, None);
    text
}

/// Takes nothing that a probe could guess.
#[derive(Deserialize, PartialEq, Eq, Hash)]
#[serde(try_from = "String")]
struct Container(String);

impl TryFrom<String> for Container {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.starts_with("MSKU") { Ok(Self(text)) } else { Err("no such container") }
    }
}

/// Stored data holds hashes of these texts.
#[test]
fn descriptions_never_change() {
    #[derive(Deserialize)]
    enum Job {
        Idle,
        Lift(Option<f32>),
        Move(i8, char),
        Stack { on: Vec<Job>, within: Duration },
    }
    #[derive(Deserialize)]
    struct Crane {
        jobs: BTreeMap<String, Job>,
        flags: [bool; 2],
        last: crate::Priority,
    }
    let job = r#"enum("Idle":unit,"Lift":option(f32),"Move":tuple(i8,char),"Stack":struct("on":list(^2),"within":struct("secs":u64,"nanos":u32)))"#;
    let crane =
        format!(r#"struct("jobs":map(text,{job}),"flags":tuple(bool,bool),"last":tidegate::Priority)"#);
    assert_eq!(text::<Crane>(), crane);
    assert_eq!(Shape::of::<Crane>().fingerprint, name_hash(&crane));
}

#[test]
fn every_edit_that_changes_how_bytes_are_read_changes_the_fingerprint() {
    macro_rules! each {
        ($($item:item)*) => {[$({
            #[derive(Deserialize)]
            $item
            #[derive(Deserialize)]
            struct Yard { first: Container, rows: HashMap<Container, Vec<(SocketAddr, NonZeroU32, Option<T>)>> }
            assert_eq!(Shape::of::<Yard>().blind_spot, None);
            Shape::of::<Yard>().fingerprint
        }),*]};
    }
    let all = each! {
        enum T { Running, Stopped }
        enum T { Stopped, Running }
        enum T { Running, Slow, Stopped }
        enum T { Running, Stopped, Slow }
        enum T { Running(u8), Stopped }
        enum T { Running, Stopped(u8) }
        enum T { #[serde(alias = "On")] Running, Stopped(u8) }
        enum T { #[serde(alias = "On")] Running, Stopped(i8) }
        struct T { bay: u32, tier: u32 }
        struct T { tier: u32, bay: u32 }
        struct T { bay: u32, tier: i32 }
        struct T { bay: u32, #[serde(skip)] tier: u32 }
        struct T { bay: u32, tier: Option<u32> }
        struct T { #[serde(alias = "row")] bay: u32, tier: u64 }
        struct T { #[serde(alias = "row")] bay: u32, tier: i64 }
        struct T(u32, f32);
        struct T(f32, u32);
        struct T([u8; 3]);
        struct T([u8; 4]);
        struct T(Vec<u8>);
        struct T(String);
        struct T(Vec<T>, u8);
        struct T(Vec<Vec<T>>, u8);
    };
    assert_eq!(all.iter().collect::<HashSet<_>>().len(), all.len(), "{all:x?}");
}

#[test]
fn renaming_or_wrapping_a_type_keeps_its_fingerprint() {
    #[derive(Deserialize)]
    struct Bay(u32);
    #[derive(Deserialize)]
    struct Old {
        bays: Vec<u32>,
        photo: Vec<u8>,
    }
    #[derive(Deserialize)]
    struct New {
        bays: HashSet<NonZeroU32>,
        photo: tidegate_proto::Blob,
    }
    assert_eq!(text::<Old>(), text::<New>());
    assert_eq!(text::<Bay>(), text::<u32>());
}

#[test]
fn types_that_contain_themselves_come_to_an_end() {
    #[derive(Deserialize)]
    enum Sum {
        Of(Box<Sum>, Box<Sum>),
        Just(u8),
    }
    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Tree(Vec<Tree>);
    assert_eq!(text::<(Sum, i8)>(), r#"tuple(enum("Of":tuple(^1,^1),"Just":u8),i8)"#);
    assert_eq!(text::<Tree>(), "list(^0)");
}

#[test]
fn a_part_that_cannot_be_seen_is_named_and_refused() {
    #[derive(Deserialize)]
    struct Yard {
        stacks: Vec<(Container, u32)>,
    }
    #[derive(Deserialize)]
    #[serde(tag = "type", content = "with")]
    enum Job {
        Lift(u8),
    }
    assert!(Shape::of::<Yard>().vet(&()).unwrap_err().starts_with("`stacks` has a part"));
    assert!(Shape::of::<Job>().vet(&()).unwrap_err().contains("serde(tag, content)"));
    assert_eq!(text::<(u32, Container)>(), "tuple(u32,text)");
}

#[test]
fn values_that_postcard_would_change_are_refused() {
    #[derive(Serialize, Deserialize)]
    enum Mode {
        #[serde(alias = "On")]
        Running,
        Stopped,
    }
    #[derive(Serialize, Deserialize)]
    enum Gapped {
        Running,
        #[serde(skip)]
        Testing,
        Stopped,
        Slow,
    }
    #[derive(Serialize, Deserialize)]
    struct Note {
        #[serde(skip_serializing_if = "Option::is_none")]
        text: Option<u8>,
    }
    assert!(Shape::of::<Mode>().vet(&Mode::Stopped).is_ok());
    assert!(Shape::of::<Gapped>().vet(&Gapped::Running).is_ok());
    assert!(Shape::of::<Gapped>().vet(&Gapped::Stopped).is_err());
    assert!(Shape::of::<Vec<Note>>().vet(&vec![Note { text: Some(1) }]).is_ok());
    assert!(Shape::of::<Vec<Note>>().vet(&vec![Note { text: None }]).is_err());
    assert_eq!(to_json(&Note { text: None }).unwrap(), "{}");
}

#[test]
fn json_takes_only_finite_numbers() {
    #[derive(Serialize)]
    enum Limit {
        Speed { most: Option<f32> },
    }
    for number in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
        let limits = BTreeMap::from([("hoist", vec![(1, Limit::Speed { most: Some(number) })])]);
        assert_eq!(to_json(&limits), Err(format!("JSON has no number {number}")));
        assert!(to_json(&toml::Value::Float(number.into())).is_err());
    }
    assert_eq!(to_json(&(f64::MAX, None::<f64>)).unwrap(), format!("[{},null]", serde_json::json!(f64::MAX)));
}
