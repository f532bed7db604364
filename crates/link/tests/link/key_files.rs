use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
};

use tidegate_base::{EndpointId, Grant};
use tidegate_link::*;

#[test]
fn keys_are_saved_privately_and_load_after_any_editor() {
    let dir = tempfile::tempdir().unwrap();
    let (node_path, client_path) = (dir.path().join("node.key"), dir.path().join("client.key"));
    let keys = NodeKeys { revoked: ["old".into()].into(), ..NodeKeys::generate() };
    let key = keys
        .issue("gate \"7\"", Grant { endpoints: Some(vec![EndpointId(3)]), ..Grant::everything() })
        .unwrap();
    fs::write(&node_path, "to be replaced").unwrap();
    keys.save(&node_path).unwrap();
    key.save(&client_path).unwrap();
    for path in [&node_path, &client_path] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
        fs::write(path, format!("\u{feff}{}", fs::read_to_string(path).unwrap().replace('\n', "\r\n")))
            .unwrap();
    }
    assert_eq!(NodeKeys::load(&node_path).unwrap(), keys);
    assert_eq!(ClientKey::load(&client_path).unwrap(), key);
    fs::set_permissions(&node_path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(NodeKeys::load(&node_path), Err(KeyError::NotPrivate { .. })));
}

#[test]
fn a_bad_file_is_explained_without_showing_the_secret() {
    let (file, secret) = (tempfile::NamedTempFile::new().unwrap(), "ab".repeat(32));
    for (text, explanation) in [
        (format!("version = 2\nsecrets = [\"{secret}\"]"), "version = 1"),
        (format!("version = 1\nsecrets = \"{secret}\""), "expected a sequence"),
        (format!("version = 1\nsecrets = [\"{secret}]"), "unclosed"),
        (format!("version = 1\nsecrets = [\"{secret}ab\"]"), "length"),
        (format!("version = 1\nsecrets = [\"{secret}\"]\nrevoke = []"), "revoke"),
        ("version = 1\nsecrets = []\nrevoked = []".into(), "no cluster secret"),
    ] {
        fs::write(&file, text).unwrap();
        let error = NodeKeys::load(file.path()).unwrap_err().to_string();
        assert!(error.contains(explanation) && !error.contains(&secret), "{error}");
    }
}

#[test]
fn a_grant_that_would_not_fit_a_datagram_is_not_issued() {
    let grant =
        Grant { targets: Some((0..200).map(|n| format!("carrier-{n}")).collect()), ..Grant::everything() };
    assert!(matches!(NodeKeys::generate().issue("gate", grant), Err(KeyError::GrantTooLarge(_))));
}

#[test]
fn a_file_that_is_cut_short_anywhere_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    NodeKeys { revoked: ["lost".into(), "stolen".into()].into(), ..NodeKeys::generate() }
        .save(file.path())
        .unwrap();
    let text = fs::read_to_string(&file).unwrap();
    for end in 0..text.trim_end().len() {
        fs::write(&file, &text[..end]).unwrap();
        assert!(NodeKeys::load(file.path()).is_err(), "{end} bytes were read");
    }
}

#[test]
fn a_changed_file_stays_behind_its_link_and_keeps_its_owner() {
    let dir = tempfile::tempdir().unwrap();
    let (real, link, mut keys) = (dir.path().join("real"), dir.path().join("link"), NodeKeys::generate());
    keys.save(&real).unwrap();
    symlink(&real, &link).unwrap();
    // Only root can give a file away, and only root can then take it by mistake.
    _ = chown(&real, Some(65_534), None);
    let owner = fs::metadata(&real).unwrap().uid();
    keys.revoked.insert("lost".into());
    keys.save(&link).unwrap();
    assert_eq!((NodeKeys::load(&real).unwrap(), fs::metadata(&real).unwrap().uid()), (keys, owner));
}

#[test]
fn a_key_with_an_acl_loads_only_if_that_lets_nobody_else_in() {
    let file = tempfile::NamedTempFile::new().unwrap();
    NodeKeys::generate().save(file.path()).unwrap();
    let (me, nobody) = (rustix::process::geteuid().as_raw(), u32::MAX);
    for (user, group_rights, others_rights, loads) in
        [(me, 0, 0, true), (me + 1, 0, 0, false), (me, 4, 0, false), (me, 0, 4, false)]
    {
        // The owner, one user, the group, the mask and the others.
        let entries: [(u16, u16, u32); 5] = [
            (1, 6, nobody),
            (2, 4, user),
            (4, group_rights, nobody),
            (16, 4, nobody),
            (32, others_rights, nobody),
        ];
        let mut acl = 2_u32.to_le_bytes().to_vec();
        for (tag, rights, id) in entries {
            acl.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
        }
        rustix::fs::setxattr(file.path(), "system.posix_acl_access", &acl, rustix::fs::XattrFlags::empty())
            .unwrap();
        assert_eq!(NodeKeys::load(file.path()).is_ok(), loads, "{entries:?}");
    }
}
