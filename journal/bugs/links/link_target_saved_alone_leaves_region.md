# A link's target that is saved alone leaves the link's region

**Found by** a search for siblings of
[region_does_not_bind_later_link_target](region_does_not_bind_later_link_target.md) (a model).

**How it showed.** `patients` was narrowed, and a link in it was changed to a new file in `objects`. `protect
survey:objects` exited 0 with fragments outside the region.

**Cause.** A target gets its rule when a protect scans the link. This one scanned no link.

**Fix.** A protect of a project or of a part of a collection lists the collection's rules, finds the links beneath them
with a scan that reads and indexes nothing, and follows them, also through linked directories. It begins rules only for
the targets that it saves, so it neither moves nor fails unrelated data.

**Cost.** One `stat` of every restricted entry in each such protect, and memory for the rules. A hung mount in a
restricted path blocks it, and `protect PROJECT:` with unsaved files waits for a running scan. A collection with one
region pays nothing. With 10,000 restricted links and 20,000 rules, the protect of another file took 1.0 s instead of
0.2 s (two runs each, on a loaded machine).

**Not fixed.** A link that the agent [cannot read](unreadable_link_target_leaves_region.md) binds nothing. Nor, from
reading the code, does any while the agent's core is of an earlier release, which cannot list rules. The next protect of the link moves the
target.

**Tests.** `TestRegions//a_target_that_is_saved_alone_follows_the_rule_of_its_link`,
`test/reproductions/placement/link_target_saved_alone_leaves_region.py`.
