# page-6: parking a crane makes the live page speak of a change of leader

Status: fixed

An outside test (a model) found it in 0.8.0, in a browser. The "go safe" of a parking has no turn, so its record has no occasion, which the page takes for a command of an earlier leader. The fix of [page-2](page-2.md) drops it. The test is the same.
