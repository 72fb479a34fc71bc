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

**Second fix: the rest of the archive.** The first fix missed a profile after 300 kB of other members, and one in a
[large bzip2 block](credential_first_in_bzip2_archive_is_served.md). The decoders now continue into the file. The search
seeks through a plain tar file, and reads only the start of a compressed file that is no archive. Its budget grows with
the file's size, so a bomb ends early; bzip2 has an absolute one, since it decodes at under 20 MB/s. A read error fails
the file. The search reports progress, and keeps to the scan's rate limit.

A reader checked only block 0, so a member could still read the range of a profile in an archive that a project had
pinned. Searching at each read would decode the archive for every range. Instead the scan deletes the file's block tree,
without which no block is served, and the rebuild of a tree searches the file.

**Its cost.** Seconds for `publish` of one cached file with 1 GiB of text, in three alternating runs on a loaded machine:

| File | Before | After |
|---|---|---|
| tar | 0.27, 0.30, 0.26 | 0.30, 0.23, 0.35 |
| ZIP | 0.18, 0.18, 0.20 | 1.00, 1.05, 1.07 |
| tar.zst | 0.16, 0.17, 0.28 | 1.77, 1.73, 2.03 |
| tar.gz | 0.27, 0.16, 0.18 | 7.22, 6.37, 6.98 |
| tar.bz2, of only 70 MB | 0.20, 0.15, 0.18 | 4.79, 4.40, 4.40 |
| tar.zst of 20 GiB of zeros | 0.14, 0.16, 0.14 | 0.16, 0.20, 0.16 |

**Still open.** A credential beyond the budgets, in another format, or encrypted. No inspection can tell an encrypted
profile from other ciphertext, and each further format needs another decoder. Stores serve a copy that was saved earlier
until `unprotect`. Of a file that an earlier release indexed, only the first block is checked until the next scan, and
for good if it is on tape then.

**Tests.** `TestArchivedCredentialIsFound`, `TestUnpackingIsBounded`, `TestCredentialIsFoundAnywhereInAnArchive`,
`TestArchiveWithALateCredentialLosesItsRecordAndItsTree`, and in `test/reproductions/access`:
`archived_credential_is_served.py`, `credential_late_in_archive_is_served.py` and
`pinned_archive_serves_late_credential.py`. `TestLimitCredentialInAnUnknownFormatIsServedUntilExcluded`
tests this limit of the [trust model](../../../docs/promises.md#encoded-credentials).
