# `fetch --overwrite` clears the ACL mask of a correct file

**Found by** an independent test (a model): `overwrite_revokes_acl_access_to_correct_file`. The mode fell from 0660 to 0600.

**Cause.** That of [the directory](restore_revokes_acl_access_to_existing_directory.md), in `hasAttributes`.

**Fix.** The same. A file with other content still gets a new inode, without the ACL.

**Test.** `TestExistingEntriesKeepTheirACLMask`.
