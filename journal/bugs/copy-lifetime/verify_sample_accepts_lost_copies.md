# `verify --sample` accepts copies that are known to be lost

**Found by** an independent test.

**How it showed.** It exited 0 while `ls` marked most files as lost.

**Cause.** It did not test the health of a copy outside the sample.

**Fix.** It uses [one classifier](../../decisions/copy-state.md). It also reads every offline copy, whatever the sample.

**Tests.** `TestEveryQueryAgreesOnTheStateOfACopy`, and the script `verify_sample_accepts_lost_copies.py`.
