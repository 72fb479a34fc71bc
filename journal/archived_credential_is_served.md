# A credential inside an archive is served

**Found by** a review of the manual's limits (a model).

**How it showed.** A shared directory had a ZIP file of the owner's profile. A member fetched it, and read an unshared
collection with it.

**Cause.** The agent searched the first 256 KiB of each file as it is stored.

**Fix.** It unpacks ZIP, tar, gzip, bzip2 and zstd within those bytes, up to four layers and 8 MiB of output. ZIP members
are found by their local headers, since the directory is at the end of the file. The stat cache's records of both
earlier releases are already inspected again, without hashing, so an indexed archive leaves the index at the next scan,
and the agent refuses it at once.

**Cost.** Each scan and read of a compressed file decodes its first block. An archive with a credential is skipped as a
whole, and named.

**Still open.** A credential behind the first 256 KiB, in another format, or encrypted. No inspection can tell an
encrypted profile from other ciphertext. Stores serve a copy that was saved earlier until `unprotect`.

**Tests.** `TestArchivedCredentialIsFound`, `TestUnpackingIsBounded`,
`test/reproductions/access/archived_credential_is_served.py`, and `credential_late_in_archive_is_served.py` beside it,
an expected failure.
