//! Records come back from their files.

use tidegate_check::{FileSink, RecordFiles, Sink, check_dir};

use super::*;

#[test]
fn records_of_many_threads_are_readable_though_their_sink_was_never_closed() {
    let (drill, dir) = (Drill::new(), tempfile::tempdir().unwrap());
    let (records, sink) = (drill.records(), FileSink::create(dir.path()).unwrap());
    assert!(records.len() > 2 * 2048, "each file needs a second window");
    std::thread::scope(|scope| {
        for half in records.chunks(records.len().div_ceil(2)) {
            scope.spawn(|| half.iter().for_each(|&record| sink.append(record)));
        }
    });
    std::mem::forget(sink);
    let files = RecordFiles::open(dir.path()).unwrap();
    assert_eq!(files.records().concat().iter().filter_map(Packed::unpack).count(), records.len());
    let verdict = check_dir(&drill.plan, &drill.run, dir.path()).unwrap();
    assert_found(&verdict, &[]);
    assert_eq!(verdict.on_time_messages_per_s, drill.verdict().on_time_messages_per_s);
}

#[test]
fn a_file_of_another_format_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("old.records"), [7; 80]).unwrap();
    assert!(RecordFiles::open(dir.path()).err().unwrap().to_string().contains("old.records"));
}
