# A deleted tag returns with a link to another file

**Found by** an independent test, with the script `recreated_tag_leads_to_other_file_through_link.py`.

**Symptom.** After a tag's deletion, a symbolic link is redirected. The tag returns with its cited manifest hash, and the link leads to other bytes.

**Cause.** The manifest lists only regular files, and its hash alone decided whether a name may return.

**Fix.** From version 5 on, a tag also has a hash of its links, which must be equal too. Adding the links to the manifest would have changed every cited hash.

**Cost.** A tag that was created before version 5 has no such hash, so it returns only if the project's items have not changed since.

**Tests.** `TestDeletedTagReturnsOnlyWithItsLinks`, `TestTagWithoutLinkHashReturnsOnlyWithUnchangedItems`.
