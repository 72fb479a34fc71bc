# Damaged and hung metadata disks

## Problems

1. Pebble clears an iterator's error at each seek. `index.copyRuns` seeks once per run, so a corrupt
   block ended one run early, the next seek hid it, and `Apply` committed. With two flipped bits in an
   index table on each disk of a site, 35c7da3 listed 619 of a project's 3,001 files there, and exited 0.
2. A corrupt block cost the whole mirror member, and the rebuild began by erasing it. Another bad block
   on the remaining disk then had no copy.
3. The mirror waited for every member without a limit. A leader applies only what its own log holds, so
   with one frozen disk it kept its groups and ran none of their controllers. In the test with a FIFO,
   35c7da3 had not named the disk after 5 minutes.
4. Go exits with code 2 after a panic, and the units did not restart on 2.

## Errors

The iterator of `raftstore` now keeps its first error, and fetches each value when it moves, because
Pebble's `Value` returns nil for one that it cannot read. `Get` has the same trap: only its closer
reports that error, and `getMessage` dropped it.

An audit alone would last until the next change, so the applier also wraps the transaction
(`kv.CheckedWriter`) and discards it after any error. The test injects 15,816 faults into the recorded
logs: every operation of up to three accepted and three rejected commands of each kind, with three
errors each. Without the wrapper only `commit_stripe` and `reserve_repairs` return no error, and both
fall back to point reads by design. So the wrapper fixes nothing today, and guards later code.

Among the readers, `FindHash`, the join of durable copies and the merge of the stores' group indexes
acted on a failed cursor before its `Close`; they now ask at once. Two readers still ignore an error,
for a name in a message and for a hint to regenerate.

## Damage

| Option | Result |
|---|---|
| Validate the source, then erase | Keeps both copies of a table that is bad in both, and heals neither |
| Try combinations of the differing ranges | Needs no knowledge of the format, but is exponential, and fails on adjacent damage. Not built |
| Take each block from the copy whose checksum holds | Chosen. Linear, and in place, so open files see it and no member is dropped |

A former member can have another file under the same name, since Pebble reuses numbers after a
rollback. It contributes only if no block is intact in both and different, one is equal, and a table
has the same size. A log is never extended from it.

What went wrong on the way:

- `ValidateBlockChecksums` omits value blocks. The merge walks the layout, and requires that the blocks
  cover the file.
- A table's footer has no checksum, and one bit changes its format from 5 to 4, on which Pebble panics.
  Comparing the footers when a table is opened left a window, which the test hit under the race
  detector. They are now compared in the read that returns one.
- `OPTIONS` has no checksum either, and a rebuild would copy a damaged one to both disks. It is removed
  at each start.
- The first test on real processes flipped bits at different offsets of every table. In tables of 1 KB
  those were in one block, which nothing repairs. The core then answered "unavailable" and only logged
  the cause, so that case got a warning.
- One run failed while the compaction that follows a start was still writing the table that the test
  damaged, just as the other member was dropped. A former member's incomplete table is not used, which
  remains a limit. The test now damages complete tables.

## Hangs

A blocked system call cannot be cancelled, so each call runs in a goroutine with a buffer of its own,
and the caller leaves. The disk gets no new call, not even a `close`, until all have returned. Closing
at once was the first attempt, and let a late read meet a closed file.

A fixed timeout must be long, or a stall of the whole machine drops every disk; the state files had one
of 19 s. A call is now abandoned after 3 s, plus a probe that another disk syncs, plus 2 s. The last
disk is never abandoned. The Raft mirror, the state files and the mirrored logs share this (`diskguard`).

The goroutine is not free. Three alternating runs each, on a loaded machine:

| | Before | Guarded | Guarded, with `RWF_NOWAIT` first |
|---|---|---|---|
| `Get` that misses the block cache | 33 to 39 µs | 81 to 88 µs | 33 to 45 µs |
| Synced append of 20 KB | 0.9 to 1.8 ms | 1.3 to 1.8 ms | 1.1 to 1.8 ms |

A read that the page cache answers cannot block, so it skips the guard. The appends are too noisy to
show a difference.

A leader hands over a group once its log write has taken 2 s and another voter has synced more of that
group. Without the second condition, a stall of every disk would add elections to it. This also covers
a core whose disks all hang.

With `fsfreeze` on an ext4 loop device under the `access` leader of five sites, another site led after
2.2 s, a write and two fetches by that site's user had succeeded after 3.4 s, and `status` named the
disk. After the thaw, its digests equalled those of another site.

## Restarts

Exit code 2 for a bad configuration is part of the command line's contract, and a `recover` covers
neither other goroutines nor fatal errors. `GOTRACEBACK=crash` in the units turns all of them into
SIGABRT, also for the previous binary. `LimitCORE=0` keeps keys out of core dumps.
