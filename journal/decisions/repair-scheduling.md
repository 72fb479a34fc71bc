# Scheduling repairs

The first two sections were written afterwards from the commits and the code.
The current figures are in `docs/performance/repair.md`.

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

## One read for a double loss

With the originals gone, both targets asked the owner and then each read k groups. Making one target
the supplier from the start would cost three transfers for two groups when the originals are intact.
Now the first refusal requeues both groups as one decode (`d65f057`): 1.55 times the budgets' time
became 1.12 and 1.14, and 7.22 bytes per lost byte became 4.94 and 5.27. A store asks for this only if
k groups are readable; otherwise it would forever cancel the one regeneration that can succeed.

## A million stripes

Apply is one thread, so its CPU time for each stripe is the roofline: 127 µs at 200,000 stripes and
178 µs at 400,000 (before the last change), on a machine whose cores were all busy. Each comparison ran
side by side, once.

| Change | Stripes | Result |
|---|--:|---|
| One iterator for all reads of manifests and hashes | 150,000 | 4,993/s became 4,685/s. A point read stops at the memtable; a seek visits every level |
| The iterator only for planning and reserving (`bfd5f89`) | 150,000 | 4,076/s became 4,874/s |
| Planning while the previous batch is applied (`e500d7b`) | | Not measured by itself |
| Stepping in place of seeking, and runs of 64 (`42674a2`) | 200,000 | 5,017/s became 5,219/s; the reader's CPU fell from 9.3 to 3.4 s |
| Four compactions, started earlier (not committed) | 200,000 | 5,219/s became 5,156/s |

Profile of apply at 400,000 stripes, 71 s in all: seeks 17.7 s, point reads 16.9 s (10.2 s of them for
hashes), encoding and writing messages 9.5 s, decoding manifests 8.5 s, validation 4.1 s. Compaction took
another 94 s, and planning 52 s. Reads grow with the database. The next steps would be a digest for each
group in place of the read of 2.9 KB of hashes, and one deletion key for a group in place of nine; both
change the format.

At a million stripes, a run before `42674a2` gave 2,667/s at a load average of 50 to 135, and two after
it 4,455/s and 2,575/s at 7 to 120. The target of 5,000 is missed, and a gain over the earlier 3,957 is
not established at this size. The spread is unexplained; the disk was shared. Two runs on a dedicated
VM were cut by my timeouts of 480 and 720 s, because loading alone takes 340 to 500 s and the final check
about 140 s. The second suggests that other work is not the only cause. No profile was taken at a million.

### The benchmark used the wrong database

To see the levels at a million stripes, I printed Pebble's metrics for the durability database. It was
empty. The benchmark ran its state machine as group 0, so everything above was measured in the database of
`access`: a memtable of 4 MiB and one compaction, where a core gives durability 32 MiB and two. That is why
"four compactions" changed nothing. I had blamed the shared disk and the size of the hashes.

`50e2e2c` corrects the group. **The gain is a correction of the measurement, not a faster product.** The
same commit makes the data harder: disk IDs were small consecutive numbers and every capsule the same seven
bytes, and both are now random and of the real size. The earlier heap of 75 MiB came from a build with cgo,
whose block cache is outside the Go heap; the release build counts it.

| Machine | Stripes/s at a million |
|---|--:|
| 10 cores at a load average of 40, profiled | 8,276 |
| Three idle 8-core VMs | 8,691, 9,289, 9,291 |
| Three others, on `0fdfc51` | 8,145, 8,729, 10,134 |

Apply was busy for 119 of 121 s. In µs for each stripe: decoding the manifest twice 19, reading the hashes
17, memtable insertion 16, encoding and writing the manifest 13, reading it 12, nine deletion keys 11,
validation 8. The profile is flat, and each format change above would save at most 15% of a rate that is
already a thousand times what the links carry. Neither was built.

Two changes made the run short enough to profile. The loader applies decoded commands in one transaction
for each batch: 340 to 500 s became 113 to 138 s. `fsck` steps through the hashes and each store's index
in place of eleven point reads for each stripe: about 140 s became 45 s. Neither pair of figures is from
alternating runs, and both include the change of database.
