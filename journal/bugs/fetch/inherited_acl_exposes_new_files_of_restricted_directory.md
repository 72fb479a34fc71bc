# An inherited ACL exposes the new files of a restricted directory

**Found by** a tester (a model), with the script `repeated_fetch_keeps_restricted_directory_readable_by_acl.py`. A regression of 9ae6b1bc, which
[an earlier fix](acl_exposes_entries_of_restricted_root.md) had repaired only for the entries directly in the output directory.

**Symptom.** The output inherits an ACL that names a user. A source directory, or the root, goes from 0750 to 0700 and gets a new file.
A repeated plain fetch exits 0, also with `--overwrite`, and that user reads the new file.

**Cause.** `restrictMode` keeps the mask of each existing directory. The index has 0700 both for a directory that its owner has restricted and for
live data that is shared only by an ACL, so the fetch cannot tell them apart.

**Fix.** The mask stays. If the directory has a default ACL, as each one that inherited its ACL does, new entries at any depth beneath it lose their group bits.
They lose the bits for others too, unless the indexed mode admits others, because Linux gives those to the named users when the mask is empty.

**Rejected.** Restricting the mask would [lock colleagues out of live data](restore_revokes_acl_access_to_existing_directory.md) again.

**Cost.** A file that is restored beneath a directory shared only by an ACL, with a default ACL, is private until its owner changes its mode. Each existing
directory takes one more `fstat`, which was not timed.

**Remaining**, and [fixed later](repeated_fetch_keeps_earlier_files_readable_by_acl.md) outside the published directory. Unlike in 359f116d, files that were fetched before the restriction stay readable through the ACL; `--mirror` restricts them.
An NFSv4 ACL, or one that was set by hand without a default ACL, still gives access to new files in subdirectories.

**Test.** `TestInheritedACLDoesNotExposeNewEntriesOfARestrictedDirectory`.
