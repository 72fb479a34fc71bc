# A site with a nearly full pledge cannot rebuild its own group

**Found by** an independent test of stores and repair (a model).

**Trigger.** rare fault. A region has four sites. One has less free pledge than a group's size. Two of its disks
fail, and both are replaced with `disk replace`.

**Expected.** the group is rebuilt in place, which takes no further pledged bytes.

**Got.** `disk replace` exits 4 without progress. The stripe stays at margin 1, with no pending repair and no
warning.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/state/placement/replacement.go:22 (`newCandidate`) demands a whole group of free pledge
from the group's present site too, although `ReserveRepair` needs none there. Inferred from the code.

**Same mistake elsewhere.** any group reported as damaged at such a site; a draining site without a target, since
`newCandidate` also requires the state `up` (inferred).

**Status: open.** No fix has been tried yet. Suggested: skip the pledge check for the group's present site.

**Test.** `test/reproductions/hang/full_pledge_blocks_rebuild_in_place.py`, an expected failure.
