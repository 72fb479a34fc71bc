# The archive of an empty directory has no member

**Found by** an independent test (a model): `download_of_empty_directory_has_no_entry`. A guest got status 200, and tar created nothing.

**Cause.** The top-level directory was only implied by the names of the members beneath it.

**Fix.** An archive without other members has that directory.

**Test.** `TestArchiveKeepsEachDirectoryWithItsEntries`.
