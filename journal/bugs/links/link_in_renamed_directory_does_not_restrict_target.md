# A link in a renamed directory does not restrict its target

**Found by** an independent test (a model).

**How it showed.** A protect of only the target saved it outside the region, and exited 0.

**Cause.** Links were followed only beneath the paths of rules.

**Fix.** The search for links also begins at the paths to which the index, or the former directory, shows a rename.

**Cost.** Once a recorded directory or link has left its path, each protect passes over the whole stat cache of the collection.
Not timed.

**Not changed.** A protect of another part does not find a move to another directory that the index lacks.

**Tests.** `TestRegions//a_rename_keeps_the_region_of_a_link`, `link_in_renamed_directory_does_not_restrict_target.py`.
