# Background CPU time, and the round trips of a small job

**Problem.** The main job used 65% more CPU time than on 35c7da3, and its 6 MB form took a quarter longer.
Nobody had a profile.

**Method.** Federations of 14 sites ran side by side on a busy machine, and `sim status --json` gave their CPU times.
Figures compare only within a table, and are single runs unless three are listed. The profiles of all nodes of a role
were merged. Round trips were counted with `round_trip_ms = 400`, where each is plain in a command's time and in the
core's `fedstore_request_duration_seconds`.

## Where the time goes

The difference is nearly all there without any request. Each row disables one loop; CPU-seconds in 30 idle seconds:

| Variant | Cores | Gateways | Stores | Agents | MB across sites |
|---|--:|--:|--:|--:|--:|
| 35c7da3 | 5.7 | 0.2 | 1.1 | 1.1 | 1.8 |
| Before the changes below | 15.2 | 4.1 | 3.1 | 1.3 | 7.7 |
| No periodic comparison of hashes | 12.4 | 4.1 | 3.1 | 1.2 | 7.1 |
| No probes of stores | 13.5 | 3.9 | 1.8 | 1.2 | 3.5 |
| No polling of the sites' releases and warnings | 14.3 | 4.0 | 3.2 | 1.2 | 7.7 |

The variant without key proofs never became ready for writes. I expected cryptography to lead the profile, but
wake-ups do: a call with an almost empty handler costs about 1 ms over both ends.

**The largest cause is no new loop.** 35c7da3 ran a lightly loaded core or store on one processor, and that controller
was [removed](tuning-runtime.md) for a better lookup p99. With 32 processors, each wake-up starts a second thread that
searches for work. At 2,000 lookups/s and 500 changes/s, `futex` had 0.03 s of the released cores' profile and 1.28 s of
the current ones'. After the changes below, in 20 idle seconds:

| Variant | Cores | Gateways | Stores | Agents | Sum |
|---|--:|--:|--:|--:|--:|
| 35c7da3 | 4.1 | 0.1 | 0.7 | 0.9 | 5.8 |
| Current | 10.0 | 1.7 | 2.3 | 1.0 | 15.0 |
| Current, `GOMAXPROCS=1` | 6.1 | 0.9 | 1.5 | 0.6 | 9.1 |

I did not bring the controller back. Under load it costs latency, and a form that acts only on an idle node would save
about 2% of one CPU at each site.

## Changes

The first two affect different roles, so one comparison on an idle machine gives the gain of each: 23d763e against
3010a51, three alternating runs, CPU-seconds in 10 idle seconds.

| Change | Figure | Before | After |
|---|---|---|---|
| Heartbeats carry the running hashes | Cores | 4.52, 3.94, 4.37 | 3.57, 3.66, 3.90 |
| One read of the key shares for all cores' proofs | Gateways | 1.23, 1.16, 1.18 | 0.69, 0.65, 0.70 |
| The last stripe is reserved during the staging | Round trips of `protect` | 13 | 11 |
| | Its seconds in `--shape job`, median and range of six | 0.51 (0.40 to 0.55) | 0.47 (0.40 to 0.55) |

The last difference is within the range of the runs.

An announcement of hashes counts only if it agrees in every group and neither side knows a mismatch. In any other case
the periodic call is made as before. I rejected skipping the comparison while no index moves, because a working federation
always has entries, and one call that serves both directions, which saves at most half.

**Left as they are.** A probe of a store needs its new connection, since a firewall can pass established ones. A gateway
reads every copy of its secrets on twelve disks twice in 5 s, to repair and to seal them. Each write and sync of the
log passes through another goroutine, so that a hung disk can be abandoned; the cost of that was not measured alone.

## Round trips

From a site that leads neither `access` nor `durability`, a log entry takes two.

| Step | 35c7da3 | Now | Rule |
|---|--:|--:|---|
| `protect`: list the files, or open the stage | 1 | 2 | The stage opens before the scan |
| Stage the entries | | 0, from 2 | It overlaps the reservation |
| Reserve, upload, commit | 5 | 5 | |
| Agreement on the commit | | 1 | A stripe counts as saved only if most voters have the same hash |
| Commit the snapshot, and its agreement | | 3 | It follows the last stripe |
| `project add` | 3 | 4 | The scan confirms the agent's epoch with a log entry |

Two could still go. The snapshot's agreement implies that of its stripes, but an interrupted `protect` would then count
files as saved without one. A linearizable read could confirm the epoch, which needs a new request.

## Record format 2 against 35c7da3

Alternating runs on 32 vCPUs, without `--load`: median and range. The target is at most 1% more.

| Flags | Runs | 35c7da3 | Record format 2 | CPU of all nodes |
|---|--:|--:|--:|---|
| `--shape large --size 1GiB`, 3010a51 | 3 | 28.06 s (28.02 to 29.01) | **29.51 s** (28.35 to 29.58) | 23 s, and now 39 s |
| Its `protect` | 3 | 11.00 s (10.97 to 11.01) | **11.14 s** (11.12 to 11.20) | 8 s, and now 13 s |
| `--shape job`, 7edc470 | 6 | 1.14 s (1.11 to 1.16) | **1.46 s** (1.33 to 1.53) | 2.1 s, and now 3.9 s |

The large restore reads 0.94 GB from other sites in 7.8 s, or 1.1 GB in 8.9 s, depending on the placement. 35c7da3
had the longer case once, and 3010a51 twice. A small `protect` takes [9 round trips](protect-round-trips.md) from a site that leads no group,
and 2.5 more for a file that is not indexed yet. The added CPU time is mostly background work, of about 4% of one
CPU for each idle site.

## The first release against the tag `baseline`

Three alternating runs on 32 vCPUs, without load.

| Case | `baseline` | Afterwards |
|---|---|---|
| `--size 256MiB` | 8.2, 7.9, 7.9 s; 19, 14, 14 CPU-s | 7.7, 8.0, 7.8 s; 9, 9, 8 CPU-s |
| `--shape small --file-count 20000` | 8.5, 8.4, 8.4 s; 31, 25, 26 CPU-s | 8.4, 8.4, 8.4 s; 21, 20, 21 CPU-s |
| `--size 2GiB`, `link_mbit = 0` | 10.8, 7.1, 7.0 s; 80, 47, 48 CPU-s | 5.0, 5.3, 5.5 s; 39, 36, 42 CPU-s |

The shaped link was already full at the baseline, so only CPU time has improved there.
