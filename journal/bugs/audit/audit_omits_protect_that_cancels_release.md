# `audit` omitted a protect that cancelled a release

**Found by.** An independent test of recorded histories (a model).

**Symptom.** The trail ended with `unprotect`, while the file was durable again.

**Cause.** Only uploads and links were recorded.

**Fix.** Every staged entry that claims an existing copy is recorded too.

**Test.** `TestSnapshots/audited`.
