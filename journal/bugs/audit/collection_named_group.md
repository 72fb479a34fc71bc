# The audit takes a path in the collection `group` for a group

**Found by** an independent test (a model): `audit_takes_collection_named_group_for_a_group.py`.

**How it showed.** `audit group:lab` printed the history of the group `lab` with exit code 0, and none of the reads of that directory.

**Cause.** Every argument with the prefix `group:` was a group.

**Fix.** If the user can see a collection or project `group`, the argument is a path in it. If the user also has that group, it is refused as ambiguous:
`group:lab/` is the path, and `--group` selects the group. Reserving the name would not have helped the collections that exist.

**Cost.** One lookup before the audit of a group.

**Test.** `TestSharing/group` in `test/grants`.
