# A link's target that is saved alone leaves the link's region

**Found by** a search for siblings of
[region_does_not_bind_later_link_target](region_does_not_bind_later_link_target.md) (a model).

**How it showed.** `patients` was narrowed, and a link in it was changed to a new file in `objects`. `protect
survey:objects` exited 0 with fragments outside the region.

**Cause.** A target gets its rule when a protect scans the link. This one scanned no link.

**Status: open.** The next protect that scans the link moves the target. Preventing it would make every protect scan all
narrowed paths of its collection first, which was not tried.

**Test.** `test/reproductions/placement/link_target_saved_alone_leaves_region.py`, an expected failure.
