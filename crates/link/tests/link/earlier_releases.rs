//! Keys that earlier releases issued.
//!
//! `tests/data/0.7.0` has keys that the binary of that release issued: under a secret from its own `init`, and under one
//! such as an earlier release would have drawn. They open no real cluster.

use std::{fs, path::Path};

use tidegate_base::{Grant, Kinds};
use tidegate_link::*;

use crate::net::*;

const NAMES: [&str; 9] =
    ["button", "console", "desk", "driver", "gateway", "operator", "planner", "reader", "reset"];

fn text_of(secret: &str, name: &str) -> String {
    let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/0.7.0");
    fs::read_to_string(data.join(secret).join(format!("{name}.key"))).unwrap()
}

/// A checkout does not keep a key file private, so it is loaded from a copy.
fn load<T>(text: &str, load: fn(&Path) -> Result<T, KeyError>) -> Result<T, KeyError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    load(file.path())
}

fn cluster_keys(secret: &str) -> NodeKeys {
    load(&text_of(secret, "cluster"), NodeKeys::load).unwrap()
}

/// What a node allows this key, if it opens a session.
fn allowed(keys: &NodeKeys, key: ClientKey) -> Option<Grant> {
    let mut net = Net::new();
    (net.links[A], net.links[CLIENT]) = (node(A, network(), keys), Link::client(network(), key).unwrap());
    net.connect(CLIENT, A);
    net.settle();
    net.sessions(A).first().map(|session| session.grant.clone())
}

#[test]
fn the_keys_of_0_7_0_keep_their_rights_unless_an_early_release_could_have_issued_them() {
    for secret in ["new-secret", "older-secret"] {
        for name in NAMES {
            let key = load(&text_of(secret, name), ClientKey::load).unwrap();
            let mut expected = key.grant().clone();
            // This is also what a stop button's key from 0.3.0 becomes once its holder has added `kinds`.
            if (secret, name) == ("older-secret", "desk") {
                expected.kinds = Kinds::AllBut(vec!["resume".into()]);
            }
            assert_eq!(allowed(&cluster_keys(secret), key), Some(expected), "{secret}/{name}");
        }
    }
}

#[test]
fn such_a_key_has_its_rights_back_once_it_is_issued_again_and_not_by_an_edit() {
    let (keys, text) = (cluster_keys("older-secret"), text_of("older-secret", "desk"));
    let grant = load(&text, ClientKey::load).unwrap().grant().clone();
    assert_eq!(allowed(&keys, keys.issue("desk", grant.clone()).unwrap()), Some(grant));
    let edited = text.replace("[client]\n", "[client]\nexplicit = true\n");
    assert_eq!(allowed(&keys, load(&edited, ClientKey::load).unwrap()), None);
}

#[test]
fn a_file_that_does_not_record_its_rights_is_refused_with_the_command_that_replaces_it() {
    let cut_at = |name, line| {
        let text = text_of("older-secret", name);
        text[..text.find(line).unwrap()].to_owned()
    };
    let button = cut_at("driver", "kinds =");
    let gateway = cut_at("gateway", "endpoint_names =").replace("endpoints = []", "endpoints = [4]");
    for (text, command) in [
        (button, "tidegate key issue driver --priority safety --target crane/0 --out driver.new.key"),
        (gateway, "tidegate key issue gateway --priority normal --endpoint ENDPOINT --out gateway.new.key"),
    ] {
        let error = load(&text, ClientKey::load).unwrap_err().to_string();
        assert!(error.ends_with(command), "{error}");
    }
    // These meant then what they mean now.
    for name in ["operator", "planner"] {
        let key = load(&cut_at(name, "kinds ="), ClientKey::load).unwrap();
        assert_eq!(allowed(&cluster_keys("older-secret"), key).unwrap().kinds, Kinds::All);
    }
}
