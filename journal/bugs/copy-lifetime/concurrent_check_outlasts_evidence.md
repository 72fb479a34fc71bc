# A protect exits 0 on evidence that has aged during a concurrent check

**How it showed.** A snapshot's commit waited 5 s for two paused gateways. A store with one of its reused copies was killed
meanwhile, and the protect exited 0 without saving the file again. By the code, a project's pin could likewise miss the failure of
key holders while it waited for a store.

**Cause.** The check of the holders and that of the loss tolerance ran concurrently instead of in sequence. Each can wait 10 to 20 s
for a silent node, and the answers of the other aged by as much.

**Fix.** `health.RunChecks` repeats the check that came last in the sequence, if another has outlasted it by 500 ms. Without a
failure it costs no round trip.

**Tests.** `TestSnapshotNoticesAHolderThatFailsDuringAnotherCheck`.
