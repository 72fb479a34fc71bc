# An ACL on the output directory exposes the entries of a restricted root

**Found by** a tester (a model), with the script `mirror_with_acl_stays_readable_after_root_is_restricted.py`. A regression of 9ae6b1bc.

**Symptom.** A mirror inherits an ACL that names a user. The source's root goes from 0750 to 0700. The refresh exits 0, and that user reads the earlier
and the new files. A repeated plain fetch exposed its new files likewise, and a fetch into an empty directory with an ACL all files.

**Cause.** The fetch compared the root's mode with the owning group's permissions. They were equal, so it restricted no entry, but it also kept the mask.

**Fix.** A mirror and an empty output directory get no exception for their mask. If a mirror keeps a mask that the root does not give, its entries also lose the
permissions for others, which apply to the named users. Any other output directory may be the owner's live data: it keeps its mask, as do the existing entries,
and new entries directly in it lose their group bits, as in 359f116d.

**Rejected.** Clearing the permissions for others in that last case too would hide restored files from the colleagues whom the live directory's ACL names.
So those users can still read a world-readable file that a plain fetch writes there, unless the directory
[has a default ACL](inherited_acl_exposes_new_files_of_restricted_directory.md).

**Cost.** An ACL on a mirror's directory cannot share a source whose root is private. A restored entry directly in a directory that is shared only by an ACL lacks its group bits.

**Test.** `TestACLOfTheOutputDirectoryDoesNotExposeARestrictedRoot`.
