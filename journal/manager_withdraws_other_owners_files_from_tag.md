# A manager permanently empties the owner's tag

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. The owner of a project and its collection tags it, and appoints a manager. The manager runs
`project remove study survey --tag v1`.

**Expected.** exit 3. docs/metadata.md, Roles, gives withdrawal to the collection's owner and the deletion of a tag
to the project's owner. P79's only limit is "the collection's owner can withdraw files". A frozen project refuses
the same request.

**Got.** exit 0. `cat --tag v1` then exits 3, "withdrawn", also for the owner and after another `project add`.

**Runs.** 4 of 4; 2 controls passed.

**Probable cause.** internal/state/access/sharing/project.go:174 restricts non-owners only if `project.Frozen`, and
`withdrawItems` then runs for tags. Confirmed by reading. It also ends the holds: a copy that only the tag kept was
deleted after the retention period (seen once).

**Same mistake elsewhere.** a manager's plain `project remove` withdraws from every tag; the researcher's guide
describes that effect without naming a role.

**Status: open.** No fix has been tried yet. Suggested: withdraw from tags only if the caller owns the collection or
the project; otherwise refuse `--tag`, and remove only from the current version.

**Test.** `test/reproductions/loss/manager_withdraws_other_owners_files_from_tag.py`, an expected failure.
