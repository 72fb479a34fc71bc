# A recreated directory loses its region in a rename

**Found by** an independent test (a model).

**How it showed.** A directory was created at a restricted path and renamed between two protects. Its files were saved outside.

**Cause.** Only a protect recorded inodes.

**Fix.** Each scan that updates the index records the new inodes at the recorded paths.

**Cost.** A map lookup for each change, and a write of the record after a scan that finds a new inode. Not timed.

**Sibling.** [A directory that no scan has seen at the restricted path](directory_renamed_before_any_scan_has_no_region.md).

**Tests.** `TestRegions//a_rename_keeps_the_region_of_each_rotated_directory`, `recreated_directory_loses_region_in_rename.py`.
