# The audit lists a release or a protect that was refused

**Found by** a review (a model).

**How it showed.** `unprotect` of a retained file exited 3 and released nothing, but `audit` listed it like any other release.

**Cause.** The record precedes the proposal, so that no change lacks one, and nothing removed it.

**Fix.** The core retracts the record, as it does for a refused read, once it knows that there was no effect: a release of which every copy is refused, a release or undo of a path without copies, a stripe that is
deferred or refused, and a rejected link, prune or undo of a prune. A batch of links that is partly refused gets a new record with the others.

**Cost.** One synced line for each retraction.

**What stays.** After a timeout or a crash the command may still be applied, so the record stays: omitting it would hide real changes. A `protect` that fails after some of its stripes or
entries have been committed lists those, and so do `archive` and `retain` that fail.

**Tests.** `TestSnapshots/audited-refusal` and `TestAuditKeepsOnlyTheProtectsThatMayHaveTakenEffect`. No test drives a stripe's refusal through to `audit`.
