# After a restore, a later file's only stripe is deleted without a release

**Found by** an independent test of the fixes (a model).

**How it showed.** A backup had a stripe with an expired file. That content was saved again, and a compaction merged both
stripes. After the restore of that backup, the agent compacted the recovered target and the stores deleted it, without
`stripe approve-release`. The restore of a later backup then lost the file.

**Cause.** The restore [let stores delete a target](recovered_stripe_is_never_erased.md) if a deleted stripe of the
backup had an item with the hash of each of its items. Those items include garbage.

**Fix.** The restore decides after its last move, and only for a stripe whose every record the restored state
references. That also preserves the parts of an unfinished `protect`, and a later blob that the restore could not use.

**Tests.** `TestRecoveredTargetIsPreservedForGarbageThatWasSavedAgain`, and
`test/reproductions/loss/recovered_stripe_loses_later_revert.py`.
