# Snapshots over loose copies

## Problem

A durable copy was one version of one file, and nothing recorded a deletion. `protect` did not scan, so a file
written a moment earlier was left out with exit code 0, and `fetch --at` after a rename returned both directories.

## Options

**Replace copies with blobs keyed by hash, and count references from snapshot entries.** It is what the data model
suggests. It needs a migration of every copy, turns the merge join behind `durable` in a listing into a point read per
file, and format 1 records cannot be shared between paths anyway, since their label holds the path.

**Three layers: entries, copies, blobs.** Chosen. Copies keep their keys, so there is no migration at all: a copy
without the new flag is the base. Retention, release and holds stay per version. An entry and its copies have the same
path, so whether a copy is needed is decided by reading two neighbouring key ranges, with no reference count that could
go wrong. The cost is one more key per file.

**Where to compare.** The agent could keep the last snapshot in its stat cache, but that cache may be lost, stale or
from before a restore. A core has both sides in path order, and compares packed values without decoding them. The
agent holds the collection's scan lock meanwhile, and queues the unsaved files (in memory up to 32 MiB, then in a
file), so a long upload does not hold that lock.

**Proving at the commit that everything is saved.** A to-do key per file would cost five writes per file at every
replica. Instead the stage counts its pending entries, and a copy names the last stage that claimed it. Staging and
the commit of a stripe each claim whichever comes second, so they run side by side in any order: two writes per file.
The first design numbered the batches. Computing the counts in `Apply` from the previous entry made batches idempotent
and commutative instead, so four are replicated at once.

**Old agents.** Refusing their protects at the activation would stop every backup until each agent is upgraded. They
keep adding to the base, which is what they did before, and are refused only where a snapshot would hide their copies.

## Wrong turns

- An `unprotect` first aborted the stage even when all its copies were retained. Then both commands failed, which no
  serial order gives. It now aborts only once it has released something.
- `--at` before the first snapshot showed only the base, so a collection that was only ever protected through a
  project could not be restored by its owner. Snapshot 0 includes those copies.
- The confirmation of the epoch used the uploads' context, which ends with them: every protect failed with
  "context canceled" in the first run on real processes.
- A path that an `unprotect` made a protect leave out first carried over. The model test on real processes showed the
  result: a complete snapshot with the old tree under the scanned path. Its changes are now recorded as missing.
- `--at` took the last snapshot that still existed, so after a prune it returned an older tree with exit code 0. A
  user who had only the manual found that. Each snapshot now records when it was superseded.
- The `protect` of a removed path recorded the removal and printed "Saved". With a link as an ancestor, the user's
  file was then in no snapshot. It now exits with code 3 after the commit.

## A million files, ten changed

The target is 1.3 times `publish`, which took 0.8 to 1.0 s. Seconds for `protect`, on 8 cores with five sites:

| Step | Seconds |
|---|--:|
| First version | 3.5 |
| No survey of the regions of saved copies | 2.0 |
| The core compares the index with the snapshot while the agent scans | 1.46 |
| No search for links if the scan counted none | 1.30 |
| The last stripe is reserved during the staging | 1.29 |

What remains is about 0.35 s of round trips, which `publish` does not have: the stage, the reservation, the upload with
its syncs, the stripe's commit and the snapshot's. It does not grow with the number of files.
