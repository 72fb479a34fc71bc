# A repeated fetch leaves a restricted directory readable through an ACL

**Found by** a tester (a model), with the script `repeated_fetch_keeps_earlier_files_readable_by_acl.py`. 359f116d did not have it.

**Symptom.** A source directory went from 0750 to 0700. After a repeated fetch, a user whom the output's ACL names still read the earlier files, and
with an ACL that is not inherited also the new ones.

**Cause.** Every existing directory kept its ACL's mask, [for restores into live data](restore_revokes_acl_access_to_existing_directory.md). The index
has 0700 in both cases, and the two directories can have equal attributes.

**Fix.** They differ in where they are. The owner gets the collection's root with each listing, and only directories within it keep their masks.

**Rejected.** Comparing inodes would find the root under another mount path too, but needs a `stat` of a mount that may hang during a restore. A marker in
an extended attribute of fetched directories would outlive a restore into live data.

**Cost.** As in 359f116d, a fetch lowers the mask of a copy that its reader shares by an ACL beyond the source's mode, and of live data that is reached
through another mount path. A copy on another machine at the published path keeps its masks.

**Test.** `TestPublish/aclmask`.
