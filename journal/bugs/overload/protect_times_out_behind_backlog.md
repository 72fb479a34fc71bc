# A protect fails while its core works through other jobs' entries

**Found by** a run of 2,016 simultaneous protects at full size (a model).

**How it showed.** Some exited 4 with `no core answered: context deadline exceeded`, for a reservation or a commit. No node had failed.

**Cause.** Each call had 45 s, however fast the log advanced meanwhile.

**Fix.** If no core has failed the call, and the core applies at least ten entries a second, the agent repeats it with 5 minutes. That counts as progress only while the log keeps that rate.
The calls that open and commit a snapshot's stage still have 45 s. The run was not repeated.

**Test.** `TestCommitOutlastsItsTimeoutOnlyBehindAnAdvancingLog`.

**Cost.** Such a timeout is reported 2 to 6 s later if the log is idle, and its command is proposed twice if not.
