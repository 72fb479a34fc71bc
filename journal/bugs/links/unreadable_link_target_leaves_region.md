# The target of an unreadable link leaves the link's region

**Found by** the author of [the fix for readable links](link_target_saved_alone_leaves_region.md) (a model), and then
reproduced.

**How it showed.** A narrowed directory gained a link and then got mode 0. A `protect` of the link's target alone exited
0, and saved it in the collection's wider region.

**Cause.** The search for incoming links ignores what it cannot read.

**Fix for an indexed link.** The same happened to a link that had been published, also on a missing mount and in a protect
of the whole collection. The agent now follows the indexed version of each link and directory that it cannot read, with
the [text in its stat cache](unresolved_pinned_link_fails_other_files.md).

**Limit: a link that has never been indexed.** No fix keeps both P26 and B30. Take two unreadable
directories, restricted to disjoint regions, and a new unrestricted file. The agent sees the same whether the first, the
second or neither has a link to it. Without a link P26 requires that it is saved, and any placement is illegal in one of
the other two cases. So neither of these was chosen:

| Option | Why not |
|---|---|
| Refuse all unrestricted files | One missing mount or `lost+found` in a narrowed path would stop their saves, also in a collection without links |
| Save them in the unreadable directory's region | A copy never widens, so a passing fault would confine them for good. It fails for two regions |

**Failed attempt.** A build refused only while an indexed directory in a restricted path was unreadable, which spares `lost+found`.
This bug's script held, but `unreadable_indexed_link_target_leaves_region.py` failed: one such directory stopped the save of
another path with exit code 6, although it had no unknown link. Its mtime cannot narrow the refusal, because a link in a
subdirectory does not change that.

The first `protect` that reads the link moves its target.

**Tests.** `TestRegions//an_indexed_link_binds_its_target_while_it_cannot_be_read` and
`test/reproductions/placement/unreadable_indexed_link_target_leaves_region.py`.
`TestUnreadableRestrictedPathRefusesWiderSaves` has the [later fix](unindexed_unreadable_link_target_leaves_region.md), and an indexed link after the loss of the stat cache.
