# A file reuses a copy on a disk whose failure is not yet reported

**Found by** the fix for [a cut link to the leader](one_broken_link_hides_disk_failure.md), as its remainder (a model).

**How it showed.** A site's link to the leader was cut, one of its disks failed, and a duplicate of a file on it was protected at
once, with exit code 0. After the loss of two sites and a second disk of that group, it was unreadable.

**Cause.** A file that reuses a copy shares its present margin. A store checks its disks and reports every 2 s, and a report
that its core accepts just after the cut waits for its timeout of 4 s.

**Status: open.** A shorter timeout would only narrow the window. Closing it needs a check of every reused copy at its stores,
which was not tried.

**Test.** `test/reproductions/loss/duplicate_reuses_unreported_failed_disk.py`, an expected failure that depends on timing.
