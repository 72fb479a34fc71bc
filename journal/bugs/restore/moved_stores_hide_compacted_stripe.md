# A restore cannot find a compaction's target at stores that have moved

**Found by** an independent test of the fixes to `core restore` (a model).

**Symptom.** Two stores changed their port after the backup, and two other sites were lost. `core restore` called the
two silent, and with `--allow-data-loss` the compacted files were lost.

**Cause.** The restore knows only the backup's addresses. Since stores keep copies of manifests, the sources no longer
waited for that backup, so this was a regression.

**Fix.** Under version 3, a store that changes its address counts as later than the last export, so the sources stay.
A store can also move after their deletion. The refusal then names `--store-address`, which gives the new address.

**Cost.** After a move, a merging `compact` can exit with code 4 until the next `core backup`, for at most 7 days.
Addresses are not taken from surviving replicas, so the flag is needed with those too.

**Tests.** `TestCopiedManifestsEndTheRetentionOfSources`,
`test/reproductions/loss/moved_stores_hide_compacted_stripe.py`, and `stores_move_after_compaction.py` beside it.
