# A `site leave` that timed out is applied after `site resume`, and the site leaves

**Found by** an independent test of the design (a model).

**Trigger.** rare fault. The link to the `access` leader stalls for about 4 s. `site leave --timeout 3s` exits 4.
The site's core restarts, and meanwhile `site resume` exits 0 through another core: "Site site04 is up". The link
recovers.

**Expected.** the site stays.

**Got.** it drains and leaves. Another `site resume` exits 3, since its return needs the approval of three sites.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** `leave_site` named no state that it had read, and a resume of a site that was up left no trace.

**Fix.** Every command on a site marks it, and is rejected if the site was marked after its read index.
[command-order.md](../../decisions/command-order.md) has the mechanism, the rejected options and the cost.

**Test.** `TestLateCallOfEveryOrderedMethodIsRejected`, and
`test/reproductions/wrong/timed_out_leave_overrides_resume.py`.

**Regression test.** `testLateLeaveDoesNotOverrideResume` in `test/regressions`.
