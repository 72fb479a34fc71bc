# The ninth rotation drops the region of a renamed directory

**Found by** an independent test (a model).

**How it showed.** After eight rotations of a restricted directory, the first one's new files were saved outside.

**Cause.** The record kept eight inodes for each path, whether or not a protect had found the earlier ones.

**Fix.** An entry is deleted only if the index has its inode at no path, and the path has had 32 later ones.

**Cost.** One pass over the stat cache for every 32 to 64 replacements of a path.

**Tests.** `TestRegions//a_rename_keeps_the_region_of_each_rotated_directory`,
`ninth_rotation_drops_region_of_renamed_directory.py`.
