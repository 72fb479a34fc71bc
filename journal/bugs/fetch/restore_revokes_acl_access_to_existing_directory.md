# A restore clears the ACL mask of an existing directory

**Found by** an independent test (a model): `restore_revokes_acl_access_to_existing_directory`. The fetch exited 0, and the users that the ACL names lost access to the owner's live data.

**Cause.** The index has the permissions of the owning group. The fetch compared them with the group bits of `st_mode`, which are the ACL's mask, and lowered those.
An ACL on the output directory likewise made the fetch clear the group bits of the entries in it.

**Fix.** The fetch reads an existing entry's ACL with the agent's parser, now in `internal/base/acl`, and keeps the mask unless the owning group has more than the indexed mode gives. Entries that a fetch has created get the exact mode.
This caused [another bug](acl_exposes_entries_of_restricted_root.md).

**Test.** `TestExistingEntriesKeepTheirACLMask`, `TestACLOfTheOutputDirectoryDoesNotRestrictItsEntries`.
