# A credential inside an archive is served

**Found by** a review of the manual's limits (a model).

**How it showed.** A shared directory had a ZIP file of the owner's profile. A member fetched it, and read an unshared
collection with it.

**Cause.** The agent searches the first 256 KiB of each file as it is stored, and unpacks nothing.

**Status: open.** Unpacking was not tried: no list of formats covers nested or encrypted archives, and it would
decompress every archive of a dataset.

**Test.** `test/reproductions/access/archived_credential_is_served.py`, an expected failure.
