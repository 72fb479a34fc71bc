# A replaced file of a renamed directory leaves its region

**Found by** an independent test (a model).

**How it showed.** A file with its own rule was replaced and its directory renamed. The next protect saved it outside, and
exited 0.

**Cause.** Only the inode at the rule's path was recorded.

**Fix.** The ancestors are recorded too, and take the rules beneath them along. Generations keep a directory from taking a rule
that began after it had left.

**Cost.** One more entry and `stat` for each directory above a rule. Not timed.

**Tests.** `TestRegions//a_rename_keeps_the_rule_of_a_replaced_file`, `edited_file_of_renamed_directory_leaves_region.py`.
