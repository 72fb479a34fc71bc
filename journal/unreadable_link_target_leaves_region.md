# The target of an unreadable link leaves the link's region

**Found by** the author of [the fix for readable links](link_target_saved_alone_leaves_region.md) (a model), and then
reproduced.

**How it showed.** A narrowed directory gained a link and then got mode 0. A `protect` of the link's target alone exited
0, and saved it in the collection's wider region.

**Cause.** The search for incoming links ignores what it cannot read.

**Status: open.** No fix was written. The agent cannot tell this directory from one without the link, so a fix must refuse
every unrestricted file of the collection while any restricted directory is unreadable. That was not tried, for lack of
time.

**Test.** `test/reproductions/placement/unreadable_link_target_leaves_region.py`, an expected failure.
