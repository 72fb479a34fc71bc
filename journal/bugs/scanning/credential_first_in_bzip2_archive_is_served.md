# A credential at the start of a large tar.bz2 file is served

**Found by** an independent test of the fix of [archived_credential_is_served](archived_credential_is_served.md) (a
model).

**How it showed.** A tar.bz2 file had a profile, and then 400 kB of random bytes. A member fetched it.

**Cause.** A bzip2 block holds up to 900 kB and yields nothing unless it is complete. The agent inspected 256 KiB.

**Fix.** The decoder continues into the file; see the second fix of that entry.

**Tests.** `TestArchivedCredentialIsFound`, `test/reproductions/access/credential_first_in_bzip2_archive_is_served.py`.
