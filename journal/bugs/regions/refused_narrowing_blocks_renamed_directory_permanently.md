# A refused narrowing blocks a renamed directory permanently

**Found by** an independent test (a model).

**How it showed.** `protect --region south` of a directory that had been renamed from north exited 6. No later protect saved a
new file of it.

**Cause.** The fix for renames reported the conflict as failures of files, so the rule was confirmed, and the inode was recorded
for both regions.

**Fix.** A conflict of the requested region with a rename or a link refuses the request, which cancels its rule. The inode is
not recorded for a rule that excludes its region.

**Cost.** Such a request saves no other file either.

**Tests.** `TestRegions//a_rename_refuses_an_unrelated_narrowing`, `refused_narrowing_blocks_renamed_directory_permanently.py`.
