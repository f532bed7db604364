# plans-5: space that was held for a large state was never given back

Status: fixed

Found by an outside test of the fixes for disks (a model). A state that had shrunk from 60 MB to 0.3 MB still held 189 MiB, also after a restart.

Cause: the fix of [known-19](known-19.md) kept whatever was no less than the last snapshot.

Fix: held files shrink with the state. The test is in `crates/store/src/tests/held.rs`, and the finder's script passes.

Cost: none.
