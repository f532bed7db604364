//! A directory on which a release that keeps no token has run in between.

use tidegate_store::{Anchor, Identity, LayoutFile, Opening};

#[test]
#[should_panic(expected = "mounts-9")]
fn a_second_upgrade_is_no_restore() {
    let root = tempfile::tempdir().unwrap();
    let (data, token) =
        (root.path().join("data"), LayoutFile { directory: root.path().into(), name: "token".into() });
    let identity = Identity { cluster: "port".into(), node: "edge".into(), keys: vec!["0".into()] };
    let anchor = Some(Anchor { token, shards: 1, predates_tokens: true });
    let read = |anchor| Opening::read(&data, &identity, anchor, None).unwrap();
    drop(read(anchor.clone()).open(&[], |_| ()).unwrap());
    std::fs::remove_file(data.join("token.txt")).unwrap();
    drop(read(None).open(&[], |_| ()).unwrap());
    assert_eq!(read(anchor).shards_in_doubt(), None, "mounts-9");
}
