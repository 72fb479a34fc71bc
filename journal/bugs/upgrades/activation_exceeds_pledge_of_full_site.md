# The activation takes a full site over its pledge

**Found by** an independent test (a model).

**How it showed.** After the upgrade from version 3, the fragment files of each full site were larger than its pledge.

**Cause.** Stores appended trailers whatever the pledge.

**Fix.** A store appends them only once the leader has charged them and its site is within its pledge. The charge makes repair
move groups away. A scrub that has skipped a file is repeated once there is room.

**Cost.** At a site without room, earlier fragments have no parity against a bad sector. Its stores ask a core every 3 s.

**Not changed.** `site list` counts the postponed trailers, so it shows more than the pledge, as after that is lowered. A file
that is rebuilt gets its trailer. A move between two stores of a full site still needs both copies for a moment.

**Tests.** `TestTrailersWaitForRoomInThePledge`, `activation_exceeds_pledge_of_full_site.py`.
