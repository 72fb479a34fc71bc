# Scheduling repairs

Written from the commits and the code, by a helper that did not write them. The current figures are in
`docs/performance/repair.md`; the gain of each change by itself was not recorded.

**Problem.** A lost site leaves a million stripes to repair over slow links. The scheduler must take
the least margin first, survive a change of leader, hold no list of stripes, and keep each link to its
budget.

| Decision | Reason |
|---|---|
| A repair is a reserved target in the manifest, and stores pull their tasks | There is no queue to lose; the validator sees repairs in progress |
| One scan of the affected stores' group index for each priority | Memory does not grow with the loss: 60 MiB of heap for a million stripes |
| A site is given 5 s of its budget at a time | It hides the scheduling round trips, and faster sites take more |
| The owner regenerates first; decoding is added when a stripe has no margin or the repair would take over an hour | Measured: 1.00 cross-site bytes per lost byte against 7.23 |

## Changes after the first runs

- Fragment hashes moved to a key of their own, so that a repair rewrites a quarter of the bytes (`ad72b81`).
- The log holds a digest of each acknowledgement; the nine hashes had been most of its bytes (`327896b`).
- A manifest's disks are one array, which saves an allocation for each fragment (`3a2acc2`).
- Outcomes are batched for 300 ms. Nearly every repair had been its own log entry, which cost the
  leader's uplink a quarter of its repair budget (`8474d5d`).

## Targets missed

| Target | Measured | Cause |
|---|---|---|
| 5,000 repaired stripes/s at a million | 3,957 | Not profiled; the machine was shared for part of the one run |
| No link over its budget by more than 10% | 12% over the whole repair, and 33% over 5 s, at 10 Mbit/s | Probably the Raft log, which the budget does not cover; at 40 Mbit/s it was 8% at most |
| Lookup p99 at most doubles | 1.89 to 4.37 ms | Not investigated; all 14 sites share one disk |
| At most 1.3 times the budgets' time | 1.08–1.27 for one site, 1.55 for two | Not investigated |
