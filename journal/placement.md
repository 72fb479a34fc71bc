# Placement

Written from the commits and the code, by a helper that did not write them.

**Problem.** A planner with a stale view of pledges or sites can put two groups of a stripe on one
site, and so can a repair whose predecessor's fragments are still on disk.

**Choice.** Any replica may plan, and one validator decides inside the state machine, on every
reservation, reassignment, repair and commit (`a3cea54`). Planning only at the leader was not enough:
its view is also stale by the time that the entry applies. A retired group stays in the manifest until
its store confirms the deletion, so the limits hold for the bytes on disk. The price is that a site
with an old fragment on a failed disk is ineligible for that stripe until the disk returns or is
removed. `test/planted/stale-placement.patch` removes the validation, to show that the checks notice.

Planning a stripe takes 44–46 µs (`BenchmarkPlanStripe`, three runs).

## Slow links

The writer first learned of a slow site only from a slow upload, and then moved the group. A site now
declares its link, and the planner narrows the code as far as 6+2 to leave it out of large stripes
(`dd3da77`). The rule lapses when that site's pledge is 20 points emptier than the mean, or it would
never fill. The gain of this change by itself was not recorded.

## Mistakes

- A disk has one file for each stripe, so retiring a placement queued the deletion of files that its
  successor in the same store used (`efc4ae3`).
- A test expected all 13 remaining sites to share a repair, and one took none. I suspected the
  scheduler's tie-breaking. Counting the legal targets showed that site01 was one for 0 of 5,000
  stripes: it owned the first 2,000, and then got a group of every later stripe while its pledge caught
  up. With ten owners each site takes 7.2–7.8%. The same holds in a real federation: a site that has
  just joined, or owned most recent data, can take little of the repair of recent stripes.
