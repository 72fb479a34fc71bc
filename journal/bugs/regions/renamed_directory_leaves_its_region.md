# A renamed directory leaves its region

**Found by** an independent test (a model).

**How it showed.** After `mv patients patients-2026`, a `protect` stored the new and changed files outside the region, and exited
0.

**Cause.** A rule belongs to a path.

**Fix.** The agent records the inode and birth time at the path of each rule. A protect looks for them among the records of the
stat cache that it has scanned, and begins a pending rule at the new path, or refuses its files. The birth time tells a reused
inode number.

**Cost.** In a collection with rules, each protect lists the rules twice, reads the metadata of their paths, and passes once more
over its part of the stat cache. Staging waits for the rules. Not timed.

**Not changed.** A copy has a new inode. A rename before the first protect of this release, or after the loss of the state of the
agent, is not followed. Nor is a regular file on a file system without birth times.

**Tests.** `TestRegions//a_rule_follows_a_rename`, `TestRegions//a_new_directory_takes_no_rule_from_a_deleted_one`,
`renamed_directory_leaves_its_region.py`.
