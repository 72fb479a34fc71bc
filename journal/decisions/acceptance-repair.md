# Independent check of repair and membership

A model that wrote none of this code reviewed two commits, checked the acceptance tests with temporary
mutations, and followed the runbooks on federations of 5 to 10 sites.

## eae96a9: exchanges in place of quarantine

**Verdict: safe, with one stall and one needless copy, both fixed.** An exchange is an ordinary copy, so
the state machine validates it and the margin never falls. A site is restricted to one group, so one move
suffices to free a site. Moves go only from unrestricted sites to restricted ones, so they cannot cycle.

| Finding | Outcome |
|---|---|
| No exchange started if the freed site's pledge was full, because its group's bytes were not credited | Fixed: `TestExchangeFreesASiteWhosePledgeIsFull` |
| A second group moved while the freed site was still deleting | Fixed: `TestNoSecondExchangeWhileTheFreedSiteDeletes` |
| Removing the guard against cycles failed no test | Added `TestNoExchangeLeavesAFragmentOnAFailedDisk` |
| The real-process test had lost its final check of the site's disks | It counts them again, and samples all disks throughout |
| A rebuild does not prefer a site that is restricted to its group, so a double loss can cost one more copy | Not changed |
| The freed site is used only by the next scan, which can be over a minute later | Not changed |

The simulation's disk check lost an exemption, so it is stricter; its default seeds planned 571 exchanges.
With failed disks ignored, the simulation, the unit tests and the real-process test all fail. Without
exchanges, the last two fail.

## 50e2e2c: batch reads, fsck and the million stripes

**Verdict: correct.** A cursor returns a value only for an equal key, and otherwise makes a point read.
`fsck` reads a snapshot, and the only writer that uses the reader bypasses it for stripes that it has
written. The earlier test deleted the whole index; `TestCheckerFindsOneBadIndexEntry` deletes, changes and
duplicates each of 48 entries in turn, and all are reported.

The benchmark is fair as an upper bound for one replica. Loading is outside the timed part, which uses
the real scheduler, log, database and task construction. It omits replication and its round trips, the
second metadata disk, RPCs, signature checks and the lookup of collections. Each stripe has one file,
every repair is a regeneration, and the database has just been written, so it is in the page cache.

## Acceptance tests

| Clause | Gap that was closed | Mutation that fails the test |
|---|---|---|
| Two sites and the metadata disk in use | None | No writes to the second disk |
| Every site is replaced | None | No resharing |
| A lost disk sends nothing between sites | The traffic test allows 5% | Rebuild from other sites |
| A changed original sends nothing | Only a unit test | Stream without verification |
| Legal placement with stale views | No planner was made stale | No pledge check; no region check; a planted second group |
| Interrupted writers | No reassignment, no short pause, and missing fragments were checked only after convergence | Delete an acknowledged file; keep a retired group's pledge |
| Absences move nothing | The announced one was shorter than the grace period | Ignore the window; ignore the grace period |
| Damage heals without a read | Background reads could use fragments, or all fail | No scrub; no reconciliation |

The traffic tests read the kernel's count of each process's written bytes, and require less than one cell
of 64 KiB. The agent wrote 4.9 KB for a refused regeneration, and 6.3 MB with the mutation.

The first attempt at a stale writer cut its site off, and could not fail: `protect` starts with a
linearizable listing, so it planned after the partition. Concurrent writers do plan from stale views;
without the pledge check, 12 of 12 succeed instead of 1. A paused scheduler was seen to plan from log
index 132 while its successor was at 134. The test cannot force that pass to propose anything, so refused
repair proposals remain the simulation's job.

## Runbooks

| Sequence | Bug, now fixed |
|---|---|
| A disk fails or is removed at a draining site | Its fragments waited for the drain, forever if that had no target |
| `disk add` or `disk replace` during an absence | Timed out, and blamed the store |
| Concurrent `disk add` or `disk remove` with `--config` | Lost edits: 4 of 10 added paths remained |
| `site leave` or `disk remove` during an absence | Did not say that nothing moves until it ends |
| `fsck` with fragments at a lost site | Printed "0 missing" with no remark |
| `site list` without a majority | Showed old states with no warning |
| `site leave` from five sites | Was accepted, although two more losses then need `core restore`. A warning was the first fix; the state machine now refuses it |

Not changed: other sites cannot declare an absent site lost, and `status` shows an estimated end for up
to a minute after a repair has stalled.

These worked: resuming a leave and a completed leave, return after `declare-lost`, `unprotect` and lower
pledges during repair, two leaves and a join during a blocked resharing, swapped mount points, a removed
disk that returns, and the loss of all fragment disks of a store. A site's regions cannot be changed.
