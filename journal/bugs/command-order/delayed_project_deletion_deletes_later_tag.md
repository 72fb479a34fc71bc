# A late deletion of a project ends a later tag

**Found by** an independent test.

**How it showed.** A killed `project delete` committed after a `project tag` that had exited 0. A stale page of the console likewise deleted later tags, grants
and guests, and a group's later members.

**Cause.** A deletion was ordered only against the creation of its name.

**Fix.** It also checks tags, freezes, transfers, additions, grants, guests and descriptions, and for a group the grants to it. Other users can cause
the last four, so a client that still waits drops those checks after eight rejections.

**Cost.** A grant marks one or two more keys.

**Tests.** `TestLateCallOfEveryOrderedMethodIsRejected`, and the script `delayed_project_deletion_deletes_later_tag.py`.
