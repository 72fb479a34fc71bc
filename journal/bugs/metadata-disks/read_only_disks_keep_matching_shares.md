# Disks that fail read-only keep matching shares of a sealing key

**Found by** a review of the code, and by an independent test of disks (both models).

**How it showed.** Two disks became read-only 15 s apart, and `disk remove --config` later removed each with exit code 0.
Together they gave an administrator's profile.

**Cause.** A node replaced its sealing key only when a share was unreadable. Both disks so kept a share of the same key,
which the removal could not erase.

**Fix.** A node also replaces the key when it cannot open a share for writing. Failing the removal would not help: one
share is harmless, and a failed disk must leave. Two disks that fail between two checks, or while their node is
stopped, still count as [taken together](removed_disks_keep_matching_shares.md). If too few
writable disks remain for a new key, the files are [unsealed](removed_read_only_disks_keep_shares.md).

**Tests.** `TestDisksThatBecomeReadOnlyInTurnYieldNothing`, and
`test/reproductions/access/read_only_disks_keep_matching_shares.py`.
