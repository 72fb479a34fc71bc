# Small compressed members end the search of an archive for credentials

**Found by** an independent test of the clients (a model).

**How it showed.** A tar file of 110 kB had 100 small bzip2 files and then a profile. A member fetched it, and read an
unshared collection with the profile.

**Cause.** Each zstd or bzip2 stream counted as 256 KiB of output, and each gzip stream or ZIP member as 4 KiB, for the
buffers of its decoder. A few dozen streams used up the documented limit without yielding anything near it.

**Fix.** Each counts as 512 bytes, like a tar header, and the manual says so. A layer reuses its zstd decoder. The bzip2
decoder cannot be reused, so its streams also count against the absolute limit of bzip2, which ends no other search.

**Cost.** An archive of many small streams is now decoded to its end.

**Tests.** `TestCredentialIsFoundAfterManySmallCompressedMembers`,
`test/reproductions/access/small_compressed_members_hide_credential.py`.
