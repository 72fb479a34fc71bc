# After a core restart, `protect PROJECT:` exits 0 without saving any one version of the project

**Found by** an independent test of suspected losses (a model).

**Trigger.** ordinary fault. During the protect of a project with a long listing (16,000 long paths), add a file
that sorts first, remove one that sorts last, and restart the owner's core. The script pauses the agent meanwhile,
also in the control.

**Expected.** one whole version is saved, or exit 5, "changed from version 2 to 4", as in the control.

**Got.** exit 0. Neither file is durable, although every version of the project has at least one of them.

**Runs.** 3 of 3; 1 of 1 control passed.

**Probable cause.** internal/server/agent/reconcile.go:92 resumes with `StartAfter` but without the `Version` of the
earlier pages. Inferred from the code.

**Same mistake elsewhere.** `project_protect_lists_collections_at_two_versions`.

**Status: open.** No fix has been tried yet. Suggested: keep `page.Version` and send it with each retry, as
client/lookup.go:125 does.

**Test.** `test/reproductions/loss/project_protect_spans_two_versions.py`, an expected failure.
