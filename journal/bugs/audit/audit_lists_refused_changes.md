# The audit lists a release or a protect that was refused

**Found by** a review (a model).

**How it showed.** `unprotect` of a retained file exited 3 and released nothing, but `audit` listed it like any other release.

**Cause.** The record precedes the proposal, so that no change lacks one, and nothing removed it.

**Fix.** The core retracts the record, as it does for a refused read, once it knows that there was no effect: a release of which every copy is refused, a release or undo of a path without copies, a stripe that is
deferred or refused, and a rejected link, prune or undo of a prune. A batch of links that is partly refused gets a new record with the others.

**Cost.** One synced line for each retraction.

**What stays.** After a timeout or a crash the command may still be applied, so the record stays: omitting it would hide real changes. A `protect` that fails after some of its stripes or
entries have been committed lists those, and so do `archive` and `retain` that fail.

**Later: such a record is marked.** When the call fails, the core adds a line to the retractions, from which `audit` reports the record as unconfirmed. Retracting it and writing another
would have given it the time of the timeout, after commands that followed it. The mark survives the segment's expiry, and earlier releases ignore the line. A `retain` whose checks fail, or that is rejected,
is retracted. It costs one synced line for each failure. A crash before the outcome still leaves no mark: that needs a second synced line for every successful change, or the reads' time of decision, which a long change would hold back for all of them (`TestChangeWhoseCoreCrashedIsUnconfirmed`).

`TestFailedChangeStaysUnconfirmedAfterARestartAndTheExpiryOfItsSegment` and the extended `TestAuditKeepsOnlyTheProtectsThatMayHaveTakenEffect` were seen to fail without the mark. No test makes an `archive`,
a `retain` or a release fail midway. A run of successful commands on real processes had no mark.

**Tests.** `TestSnapshots/audited-refusal` and `TestAuditKeepsOnlyTheProtectsThatMayHaveTakenEffect`. No test drives a stripe's refusal through to `audit`.
