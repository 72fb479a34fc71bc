# The CPU time of lookups, and a restart at 50 million entries

**Problem.** With 14 sites, 20,000 lookups/s and 5,000 changes/s, the cores used 9 to 10 CPUs. The
target is half of what five etcd members use. Lookups were already pipelined on one gRPC stream.

**Roofline.** A core gets a lookup every 0.7 ms and is idle in between, so each lookup is a wake-up, a
read and a write: 44 µs with TLS on this virtual machine, or 0.9 CPUs in all. The thread wakes on
another CPU each time, so everything that it touches is cold; one map access cost 2 µs. The work is therefore to touch less
memory and to wake fewer threads, and not to execute fewer instructions.

The first profile, as shares of the cores' time: two reads of Pebble 20%, gRPC and its socket calls 28% (with Raft's),
the runtime's monitor thread 14%, the scheduler 12%, applying changes 6%, fsync 6%. It was taken per
process, which inflates context switches; the later ones are from `perf record -a`.

## Changes

Figures are CPUs of all 14 cores. Those marked "quiet" are three alternating runs on an otherwise idle
machine. The others are single runs or profile entries at a load average of 40 to 260, good to about 20%.

| Change | Gain by itself |
|---|---|
| Do not pass `ErrNotFound` to Pebble's corruption test, which formats it | 3.5% of the profile |
| A lookup connection without gRPC, on which one goroutine reads, answers and writes; and `RawSyscall` on control sockets, so that a message does not wake the monitor thread | 8.7 to 5.4 with the line above. The two were not measured apart; the monitor thread fell from 14% to 3% with them and one processor |
| A cache of point reads in front of Pebble, updated by each write | Reads of entries 0.83 to 0.49, of durable copies 0.31 to 0.28; updating it costs 0.04 |
| The cache remembers that a collection has no durable copy | 0.28 to 0.04. The key of a copy contains the hash, so each change had made a new miss. A protected collection does not gain |
| GOMAXPROCS may fall to 1 | Quiet: 5.1 to 5.3 before, 4.2 to 4.8 after. Lookup p99 was 3.8 to 4.6 ms before, and 3.2, 3.9 and 7.3 ms after; the last run's CPUs waited for the host |
| The controller ignores 0.25 CPUs, so that short peaks do not add a processor | Fixed at 1, 3.5; adaptive before this change, 3.8; fixed at 2, 4.1 |
| A client yields before it writes a lookup | 10% fewer writes at the cores |
| Small index commands share an append ([consensus](consensus.md)) | 4.1 to 3.0, for a change p99 of 300 to 440 ms instead of 130 |

With two processors, a thread in `fdatasync` keeps its processor, and the monitor thread polls every
20 µs until the call returns. With one, it takes the processor away and sleeps.

**The benchmark was wrong too.** A profile by second showed 11 CPUs in the first two seconds: the
compaction of the 900,000 initial files, about 13 CPU-seconds in a run of 10 s. Both systems now run
the load for 5 s first. A run of 10 s then contains no flush of a memtable, so the manual also gives a
run of 100 s. `compare.sh` had also built with cgo, unlike the release.

## What was tried and left out

| Option | Result |
|---|---|
| Huge pages for the heap (`MADV_COLLAPSE` on half of the cores, the others as the control) | 6% less CPU. It needs the addresses of the runtime's arenas, and the operator can have it from the kernel's setting |
| Pinning each core to two CPUs, in the same experiment | A further 21%. That confirms the cold caches, but it is a deployment's choice, and etcd was not pinned |
| Adapting the load generator's GOMAXPROCS | 3.3 to 3.0 CPUs, but on an overloaded machine it stayed at 2 CPUs while 2,000 agents reconnected, which took 16 s instead of 2 s. A starved process is not given the CPU time that would show its need, so the controller now also counts runnable goroutines. The generator no longer adapts |
| Delaying lookups to batch them | Not built: it would halve the wake-ups by making every client slower |

## The profile that remains

3.0 CPUs, at a load average of 64.

| Part | CPUs |
|---|--:|
| Lookups: socket reads and writes, TLS, `epoll` | 0.88 |
| Lookups: Pebble on a miss 0.34, the cache and decoding 0.17 | 0.51 |
| Lookups: protobuf | 0.23 |
| Lookups: authorization and consistency checks | 0.17 |
| Applying changes | 0.23 |
| Raft, its links and gRPC, the log and fsync | 0.65 |
| Scheduler and monitor thread | 0.16 |

## Restart

The first measurement at 50 million entries, a SIGKILL one second after a rescan, took 13 and 15 s
against a target of 10. A second restart of the same core took 0.5 s. The guess was the mirror's
comparison of its two disks; `strace` showed new tables being written instead. Pebble's `Open` starts
the compaction that is due and then waits for it before it scans for obsolete files. A scheduler that
grants nothing until `Open` has returned brought the restart to 1.2 s. It first wrapped a scheduler that
Pebble exports only for tests. The default one has no exported constructor, and its zero value has a nil
condition variable, so the interface is now implemented directly, with the same behaviour.

## Plain learners against learners that pull

The comparison in [consensus](consensus.md) is between two commits that also differ in their timers.
This one disables only the choice of a source in `maintainPulls`. 14 sites at 200 Mbit/s, a rescan of
1,000,000 files under 5,000 changes/s, three alternating runs at a load average of 41 to 54:

| | Plain | Pulling |
|---|---|---|
| Rescan | 22.8 to 23.4 s | 10.9 s |
| Busiest uplink, mean over the run | 146 to 156 Mbit/s | 118 to 121 Mbit/s |
| Others' changes visible at the slowest site, p99 | 1.63 to 1.67 s | 0.89 to 1.24 s |
| Lookup p99 | 368 to 390 ms | 23 to 27 ms |

The leader's uplink bounds the rescan, and it carries 13 copies or 6: the ratio of the times is 2.1.
Lookups are slow where a replica lags by more than 400 ms and forwards them.

## Results on a quiet machine

The cores used 2.1, 2.3 and 2.5 CPUs against etcd's 6.9, 6.4 and 7.0. Without the warm-up, one run used
3.9, which is above half; etcd used 6.9 and 7.1 without it. The price is the p99 of a change, 260 ms
instead of about 130.

Two figures still miss their targets.

- **Paths that are hashes take 121 bytes per entry.** 64 hexadecimal digits share no prefix, and the
  tables' compressor has no entropy coder. With one, their 32 random bytes and the value's 46 would
  leave about 90. That was not tried: it would slow every read of a block.
- **Behind undeclared thin links, others' changes were visible after 1.3, 1.5 and 4.6 s** (p99; 2, 4 and
  4 million files; the first two runs precede 18adfa2). In the last run changes themselves took 4.3 s to
  commit, which matches a thin voter that leads the busy shard until it hands over. The cause is a
  link, so there is no CPU profile.

## The agent's tests

| Requirement | Tests |
|---|---|
| Notifications; scheduled, paced rescans | `TestNotificationsUpdateTheIndex`, `TestScheduledScanFindsChangesWithoutNotifications`, `TestScheduledScanIsPacedAndReadsNothing` |
| Empty mount point, unreadable directory, I/O error | `TestEmptiedRootIsReportedAndDeletesNothing`, `TestUnmountDeletesNothing`, `TestReadErrorDeletesNothing`, `TestIOErrorDeletesNothing` (which injects the error below the scan, not in a file system) |
| A growing file | `TestGrowingFileIsSkippedAndRetried`, `TestGrowingFileDelaysOnlyItself` |
| Same size and mtime; a changed type | `TestOverwriteWithSameSizeAndMtimeIsNeverServed`, `TestScanEqualsReferenceAfterRandomChanges` |
| Loops, hard links, FIFOs, case, normalization, sparse files | `TestEveryKindOfEntryRoundTrips`, `TestSparseFileIsServedWithItsHoles` |
| Nothing outside the root | `TestReplacedPathIsNotFollowedOrBlockedOn`, `TestBothOpenMethodsRefuseLinksAndEscapes` |
| Old or empty state; started twice | `TestRestartWithOldStateReconciles`, `TestRestartWithEmptyStateServesAndSendsOnlyDifferences`, `TestTwoProcessesOfOneAgentConverge` |
