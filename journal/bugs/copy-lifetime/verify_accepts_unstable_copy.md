# `verify` accepts an unstable copy

**Found by** an independent test.

**How it showed.** `verify --snapshot` exited 0 for a file whose restore exits 5.

**Cause.** It skipped the failure of an unstable entry, and never reported it.

**Fix.** It uses [one classifier](../../decisions/copy-state.md), and fails with exit code 5.

**Tests.** `TestEveryQueryAgreesOnTheStateOfACopy`, and the script `verify_accepts_unstable_copy.py`.
