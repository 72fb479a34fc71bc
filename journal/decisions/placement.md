# Placement

Written afterwards from the commits and the code.

**Problem.** A planner with a stale view of pledges or sites can put two groups of a stripe on one
site, and so can a repair whose predecessor's fragments are still on disk.

**Choice.** Any replica may plan, and one validator decides inside the state machine, on every
reservation, reassignment, repair and commit (`a3cea54`). Planning only at the leader was not enough:
its view is also stale by the time that the entry applies. A retired group stays in the manifest until
its store confirms the deletion, so the limits hold for the bytes on disk. The price is that a site
with an old fragment on a failed disk is ineligible for that stripe; see below. `test/planted/stale-placement.patch` removes the validation, to show that the checks notice.

Planning a stripe takes 44–46 µs (`BenchmarkPlanStripe`, three runs).

## Slow links

The writer first learned of a slow site only from a slow upload, and then moved the group. A site now
declares its link, and the planner narrows the code as far as 6+2 to leave it out of large stripes
(`dd3da77`). The rule lapses when that site's pledge is 20 points emptier than the mean, or it would
never fill. The gain of this change by itself was not recorded.

## Concurrent reservations

With every site writing one stripe at once, one run on 28 machines had 65% of the throughput per site
of 14. A stripe is as slow as its busiest site, so `TestConcurrentReservationsSpreadEvenly` counts the
groups there (the mean is 10), for three successive rounds of the real planner and state machine:

| Sites | Reservations that a planner has not seen | Planner alone | With alternatives (`1509693`) |
|--:|--:|---|---|
| 14 | 0 | 11, 12, 11 | 11, 12, 11 |
| 14 | all | 12, 13, 13 | 11, 11, 12 |
| 28 | 0 | 11, 11, 11 | 10, 10, 10 |
| 28 | 4 | 13, 14, 14 | 10, 10, 10 |
| 28 | 14 | 16, 22, 24 | 10, 10, 10 |
| 28 | all | 14, 27, 27 | 10, 10, 10 |

Planners with one view all fill the same emptiest sites, which leaves a larger imbalance for the next
round. The planner's noise of two groups did not cover it. The planner still decides layout, eligible
sites and disks; the state machine only takes the emptiest. Planning inside the state machine would
tie log replay to the planner's version, and rejecting stale plans would serialize writers.

This is not proven to be the cause of the slow run: a second run on 28 machines, before the change, had
7 to 13 groups a site and no slowdown. A site that is much emptier than the rest still gets a group of
every stripe until it has caught up.

## Deletions on a failed disk

A site stayed ineligible for a stripe until an administrator removed the disk. A dead disk cannot be told
from a detached one, and cannot be erased. So no design both always repairs without an operator and keeps
the limit for every byte in the building.

| Option | Placement limit | Operator |
|---|---|---|
| Remove the disk automatically; not built | Broken by a disk that was only detached | Must erase that disk |
| Quarantine (`6d49c2a`): after the grace period the manifest forgets the retired group, and the disk stays failed until it has confirmed its deletions | Broken between the disk's return and its purge | Never needed |
| Exchange: move the old group back to that site, and give the lost group to the site that this frees | Holds | Needed only if no legal placement exists |

I first chose quarantine, guessing that the freed site would usually be restricted to the same group too.
It needed an exemption in the promise and in the simulation's check of the disks. That was the wrong trade:
the promise says "ever", and an administrator replaces a failed disk anyway. The commit "Keep the placement
limit for failed disks too" removes quarantine and both exemptions, and adds the exchange. It costs one more
copy of a group, and does not wait for the grace period.

With enough disks and space, one move at a time suffices. If a legal placement exists while a group has no
target, some unrestricted site holds a group whose restricted site is empty. The simulation, whose recovery
removes no disk, converged in 12,000 schedules on the lossy log. Without the exchange, seed 1309 stalls.
Those runs had a modelled administrator for stripes with no legal placement at all; it never acted, so it was
not kept. A unit test covers that case.

A returning disk was also listed as a fault, for taking writes before its full reconciliation. It is
not one: both limits concern one stripe, and a write first removes that stripe's dead files from every
working disk, under the stripe's lock (`TestWriteReconcilesItsStripeOnEveryDisk`). Waiting would report
every disk as failed during a listing of all manifests after each restart.

## Mistakes

- A disk has one file for each stripe, so retiring a placement queued the deletion of files that its
  successor in the same store used (`efc4ae3`).
- A test expected all 13 remaining sites to share a repair, and one took none. I suspected the
  scheduler's tie-breaking. Counting the legal targets showed that site01 was one for 0 of 5,000
  stripes: it owned the first 2,000, and then got a group of every later stripe while its pledge caught
  up. With ten owners each site takes 7.2–7.8%. The same holds in a real federation: a site that has
  just joined, or owned most recent data, can take little of the repair of recent stripes.
