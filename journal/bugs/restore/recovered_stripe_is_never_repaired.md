# A stripe that a restore has recovered is never repaired

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After `core backup`, a compaction and `core restore`, a lost site's group of the recovered stripe was
never rebuilt. Two further site losses destroyed its files.

**Cause.** The scheduler divides the assigned stripe IDs into segments, and skipped those between a backup's last ID and
its restore. A recovered stripe keeps its ID from that range.

**Fix.** The skipped range is one more segment, so every ID is scanned.

**Tests.** `TestSegmentsCoverEveryStripeIDOnce`, `test/reproductions/loss/recovered_stripe_is_never_repaired.py`.
