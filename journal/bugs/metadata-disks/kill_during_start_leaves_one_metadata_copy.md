# A kill during a core's start leaves its replica on one disk

**Found by** an independent test of disks (a model).

**How it showed.** In every start, the second metadata disk had no label for 12 to 38 ms. After a kill in that time and
the loss of the first disk, the core erased the second copy and started empty.

**Cause.** Open staged a copy of the first disk, and then cleared the second, label included, to move the copy in.

**Fix.** It replaces one file at a time by a rename, and keeps the label. Both versions of a file have all that was
synced, so any mixture is a state that a crash could have left. This also ends the need for hard links.

**Tests.** `TestSecondDiskSufficesAfterAKillDuringOpen`, and
`test/reproductions/loss/kill_during_start_leaves_one_metadata_copy.py`.
