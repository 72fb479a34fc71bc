# GNU tar cannot extract a read-only directory of an archive

**Found by** an independent test (a model): `tar_cannot_extract_read_only_directory`. Without root rights, tar exited 2 and omitted the files of `raw`.

**Cause.** Members were in path order: `raw/`, `raw.md`, `raw/a.csv`. GNU tar applies a directory's mode and mtime at the first member outside it.

**Fix.** A directory's member waits until the listing reaches its entries. The waiting directories form a stack, so memory stays bounded by the path length.

**Test.** `TestArchiveKeepsEachDirectoryWithItsEntries`.
