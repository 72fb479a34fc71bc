# An undone rename blocks a directory permanently

**Found by** an independent test (a model).

**How it showed.** A directory of north was renamed to a path of south, refused, and renamed back. It was then refused at every
path.

**Cause.** The fix for renames recorded its inode for the rule of south too.

**Fix.** An inode that a rename has brought under an excluding rule is not recorded there, nor is anything beneath it. The
refusal names the remedy.

**Cost.** None measured.

**Tests.** `TestRegions//a_rename_into_an_unrelated_region_can_be_undone`, `undone_rename_blocks_directory_permanently.py`.
