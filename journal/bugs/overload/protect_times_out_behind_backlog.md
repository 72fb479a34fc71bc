# A protect fails while its core works through other jobs' entries

**Found by** a run of 2,016 simultaneous protects at full size (a model).

**How it showed.** Some exited 4 with `no core answered: context deadline exceeded`, for a reservation or a commit. No node had failed.

**Cause.** Each call had 45 s, however fast the log advanced meanwhile.

**Fix.** If no core has failed the call, and the core applies at least ten entries a second, the agent repeats it with 5 minutes. That counts as progress only while the log keeps that rate.
That covers reservations, commits, links to blobs and the opening of a stage. The streams that fill and commit a stage are not repeated, but wait up to 5 more minutes under the same conditions.
The run was not repeated.

**Tests.** `TestCommitOutlastsItsTimeoutOnlyBehindAnAdvancingLog`, `TestStageOutlastsItsTimeoutOnlyBehindAnAdvancingLog`.

**Cost.** Such a timeout is reported 2 to 6 s later if the log is idle, and its command is proposed twice if not.
