# A detached disk gives its site a second group

**Found by** a review of the manual's limits (a model).

**How it showed.** A disk was detached and removed, but not erased. After its site's loss and return, a repair gave the
site another group of the same stripe.

**Cause.** Placement knows only the manifests, and no store reaches a detached disk. A disk that returns as an old image
has the same effect until its reconciliation.

**Status: open.** Barring the site from those stripes until `disk remove --erased` would stall repairs after every dead
disk, and was not tried. An old image has its fragments before any program runs.

**Test.** `test/reproductions/placement/detached_disk_keeps_second_group.py`, an expected failure.
