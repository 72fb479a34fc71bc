# A project's protect spanned two versions after a core's restart

**Found by.** An independent test of suspected losses (a model).

**Symptom.** A project changed and the owner's core restarted during a long listing. `protect PROJECT:` exited 0 with
parts of two versions saved.

**Cause.** The agent resumed the listing without the version of its earlier pages.

**Fix.** It sends that version, so the core refuses another with exit code 5, as it does without a restart.

**Test.** `TestResumedListingKeepsItsProjectVersion`.
