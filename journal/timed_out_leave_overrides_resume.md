# A `site leave` that timed out is applied after `site resume`, and the site leaves

**Found by** an independent test of the design (a model).

**Trigger.** rare fault. The link to the `access` leader stalls for about 4 s. `site leave --timeout 3s` exits 4.
The site's core restarts, and meanwhile `site resume` exits 0 through another core: "Site site04 is up". The link
recovers.

**Expected.** the site stays.

**Got.** it drains and leaves. Another `site resume` exits 3, since its return needs the approval of three sites.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/access/membership/site.go:192 (`leaveSite`) has no expected version, and
`resumeSite` records no fence. Inferred from the code, which predicted the result.

**Same mistake elsewhere.** timed_out_unprotect_overrides_undo; bug-kinds.md, section 1.

**Status: open.** No fix has been tried yet. Suggested: reject a command that began before the site's last change,
as `setUserDisabled` does for enabling.

**Test.** `test/reproductions/wrong/timed_out_leave_overrides_resume.py`, an expected failure.
