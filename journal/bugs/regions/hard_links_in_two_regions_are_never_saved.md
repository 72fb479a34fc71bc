# Hard links in two regions are never saved

**Found by** an independent test (a model).

**How it showed.** Each protect exited 6 with "has been renamed".

**Cause.** The fix for renames took a second path of an inode for a rename.

**Fix.** A file that its recorded path still has is not renamed. One that was recorded for two unrelated regions keeps, at each
of those paths, the region of that path.

**Cost.** A hard link takes no rule with it, like a copy.

**Tests.** `TestRegions//a_hard_link_is_not_a_rename`, `hard_links_in_two_regions_are_never_saved.py`.
