# After a restore, a later version's only stripe is deleted without a release

**Found by** an independent test of the fixes (a model).

**How it showed.** A backup had version 1 of a file, which then expired. Version 2 was saved, then version 1 again with
blocks of version 2, and a compaction merged both stripes. After the restore of that backup, the agent compacted the
target and the stores deleted it, without `stripe approve-release`. The restore of a later backup then lost version 2.

**Cause.** The [previous fix](recovered_stripe_loses_later_revert.md) counted a record as used if any of its bytes was.

**Fix.** The restore lets the stores delete a stripe only if the restored state references every byte of its records.

**Tests.** `TestRecoveredTargetIsPreservedForAPartlyUsedRecord`, and
`test/reproductions/loss/recovered_stripe_loses_partly_used_record.py`.
