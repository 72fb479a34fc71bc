# `protect PROJECT:` reports a released copy as saved although one of its sites was just destroyed

**Found by** an independent test of the last fixes (a model). cbb6760 has the bug too.

**Trigger.** A superseded item has a released copy. One of its sites is destroyed, and `protect PROJECT:` runs in the
10 s before that site is marked down.

**Got.** Exit code 0. After two more site losses, the file is unreadable.

**Cause.** Only the listing judged the copy's redundancy, from the logged site states. `ExtendRetention`, unlike
`LinkCopies`, did not wait for the failure detector.

**Fix.** Before it pins superseded versions, `ExtendRetention` waits for the detector and judges their copies again.
If one is degraded, it pins the batch as degraded, which still cancels the releases, and `protect` exits with code 4.

**Cost.** Such a batch waits up to 20 s for a silent site. After a refusal, each copy of the batch must be fully
redundant before `protect` succeeds.

**Tests.** `TestProtectRefusesAReleasedCopyOfASiteThatHasJustFailed`,
`test/reproductions/loss/released_copy_is_pinned_despite_undetected_loss.py`.
