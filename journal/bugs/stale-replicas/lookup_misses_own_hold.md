# A lookup misses the profile's own tag

**Found by** an independent test of the core (a model).

**How it showed.** Only a pruned snapshot had a pinned version, and the link between the owner's site and the leader of
`durability` stalled. After `project tag` exited 0, `stat` still said that the copy would be deleted (P69).

**Cause.** Tags, freezes and withdrawals returned only their position in `access`. The holds are in `durability`.

**Fix.** They also return the serving core's position there. A deletion of a tag does too, but one case of it
[remains](lookup_precedes_end_of_holds.md).

**Tests.** `TestChangesOfHoldsReportTheirPositions`, and the script `lookup_misses_own_hold`.

**Later.** A project's pin now keeps a pruned version, so the copy has no `delete_after` that a tag could clear. The script's
trigger no longer exists, and it has no port.
