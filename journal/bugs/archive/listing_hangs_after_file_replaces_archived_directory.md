# Listings hang after a file replaces an archived directory

**Found by** an independent test (a model).

**Symptom.** `find` of a collection of two files exited 4, after a file took the name of a directory with 40,000 archived files.

**Cause.** Only an open directory was remembered. Each hidden record moved the cursor of the index back to the file, and then
over the tombstones of all earlier originals.

**Fix.** The resolver remembers the outermost closed directory, and seeks past its records.

**Cost and limits.** None.

**Tests.** `TestListingSkipsAnArchivedDirectoryThatAFileReplaces`, `listing_hangs_after_file_replaces_archived_directory.py`.
