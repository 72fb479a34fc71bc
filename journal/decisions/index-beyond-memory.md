# An index that exceeds the memory

**Question.** Do 900 million entries work with memory for a quarter of the index? The targets are 20,000 lookups/s with a
p99 under 5 ms, for uniform and skewed keys, during 5,000 changes/s, and a restart in 10 s. The largest index so far had
50 million entries, and fitted the page cache. The development machine shares its disk and its cores with other
work, so its latencies would mean nothing: the run needs a machine of its own.

**Method.** `bench/index.sh large 280000000` on a VM with 16 vCPUs, whose disk held no more: 17.4 GB of tables, with the core in a
control group of 4.0 GB. That limit includes the core's own memory and its page cache. The disk gives 12,600 random reads a second to one
thread, and 58,000 to sixteen. Each row is one run.

| Build | Result |
|---|---|
| 9dddd02c | The kernel killed the core within seconds. 200 first scans each kept 8 MiB of batches in it, which took 5.2 GB in all |
| a5f72c57, one window for all scans | 1.5 GB at the same rate. No error at 20,000 lookups/s, and a restart in 4.8 s. But the p99 was 190 ms for uniform keys (257 ms before the restart), and skewed keys had a **median** of 14 ms |
| 59ed1280, overlapped lookups and a cache that grows | Killed during the final listing of all entries, so its latencies are lost. A profile showed the causes below |

- The 14 ms were a standing queue. A core answered the 256 pending lookups of one connection in turn, at 55 µs each when a tenth
  missed the cache. Lookups that wait for a disk now overlap; those in memory do not, because a goroutine costs more than they do.
- **A wrong guess.** The disk read 450 MB/s under uniform keys, where the lookups need 160. I blamed filters that had left the cache, and
  doubled it. The reads stayed. Without cgo, Pebble's cache is on the Go heap, so the collector doubled it again, and the core reached the limit.
- The reads came from the maintenance of link targets. Each new leader scanned every collection, four at a time and at full speed: the
  whole index after each restart or election, and again daily. Its passes now share 200,000 keys a second.
- The compactions that follow a load of 700,000 entries a second took another 2.3 processors, so the warm-up is now 60 s.

With those changes, b6c3ac37 read only the lookups' 160 MB/s, and the medians were under 1 ms. But the p99 was 67 ms for uniform keys, and 3.9 s
for skewed ones, from a stall of unknown cause. Just after the load it answered 940 lookups/s: once compactions had delayed the lookups beyond their
timeout, nearly all timed out for the whole minute, also while the disk was idle. 200 concurrent listings hold 500 MB of pages.

## An overload that did not end

It needs no disk. With one site, 900,000 entries and `bench index --duration 40s`, a SIGSTOP of the core for 8 s made 14% to 24% of all lookups fail,
although their timeout is 10 s. Two loops sustained it:

- A core admits 1,024 open calls of a user. The client retried each of its other 100,000 lookups until its timeout, and the refusals competed with the answers.
- Health checks counted against the same limit. A refused one made the client cancel and repeat every open call.

Health checks now have their own count, and a client keeps its lookups beyond 256 calls in a queue. They were measured together, on 32 idle vCPUs.

| Queue | Failed lookups of 800,000 |
|---|---|
| None | 183,336; then, alternating with the last row, 109,622, 193,324, 139,769 |
| Newest first once the oldest has used half of its timeout | 21,062: the oldest could still have been answered |
| **Newest first once it has a tenth left** | 0, 0, 0 |

Two simpler orders were rejected without a run. Oldest first sends each lookup of a lasting overload just before its timeout, and newest first starves the
callers of a closed loop. Nothing bounds the reads of all clients together, except the 1,024 calls of each user and the 256 lookups of each connection.

## No barrier between batches

A batch waited for its slowest read before the next began, so a connection carried about 5,000 lookups/s, and the rest became gRPC calls. Batches now overlap,
and only their writes are ordered. The reader still answers in turn unless the lookups of the last 20 ms were slow and took a quarter of that time.

These are alternating runs of [the manual's command](../../docs/performance/index.md#beyond-the-memory), which evicts the tables from the page cache and needs no
control group. The later build also has the queue, which these runs were not made to fill. The host withheld 448 CPU-s in its second run, and 175 and 75 in the last two of the earlier build.

| Milliseconds | With the barrier | Without |
|---|---|---|
| Uniform, just after the load: p99 | 114, 206, 145 | 16, 16, 19 |
| Uniform: p99 | 103, 137, 100 | 14, 463, 15 |
| Skewed: median | 4.7, 13.5, 11.3 | 0.9, 1.8, 1.0 |
| Skewed: p99 | 20, 27, 25 | 7.5, 29, 9.1 |
| `--case peak` in memory, thousand lookups/s | 184, 167 | 171, 173 |

A uniform lookup now costs 210 µs of CPU time: half in Pebble's `Get` with its read, 10% in scheduling, and 8% in the growth of new goroutines' stacks.
Replies stay in order, so one slow read delays those behind it. Neither the 3.9 s nor the 940 lookups/s appeared in these runs, with either build.

## Replies that overtake each other

**Method.** 100 million entries in 5.6 GB of tables, with the core in a control group of 2.5 GB, of which about 0.6 GB was left for the page cache. Other work kept
the machine at a load average of 100 to 900, and shared its disk. So `fio` read that disk 500 times a second beside each run, as a control.

**The limit.** The disk gave 15,600 random reads/s to one thread (median 0.05 ms, p99 0.18 ms) and 65,000 to sixteen (0.23 and 0.84 ms). 20,000 uniform lookups/s
caused 19,000 to 23,000 reads/s of two pages each, with the changes and the maintenance. That is one read for each lookup and a third of the disk, so the p99 could be about 1 ms.
It also cleared the first suspects: the depth of the tree after a load, evicted filters and index blocks, and each change's read of the previous entry. Together they add at most a sixth.

**What the core waited for.** The failure returned: medians of 0.7 to 10 s, and 66,823 failures in one run of 5 s. In two such runs the control's p99 was only 2 to 4 ms. In a trace of 3 s,
finished batches waited 78 s in all for their turn to reply, against 50 s for the disk. With replies in order, a connection carries 256 lookups for each *slowest* read.
The others became gRPC calls, which took 55% of the core's CPU time, and their backlog then hardly shrank.

| Change | Evidence by itself |
|---|---|
| Requests have a number, and replies go out as they finish, from goroutines that are reused | In virtual time, a read of 100 ms delays no other lookup (`TestNumberedLookupWaitsForNoOther`). gRPC fell to 4% of the profile. Each reply may need its own write, which took 9% |
| A core runs at most 512 lookups, and queues the others as a client does | In virtual time, at twice the disk's throughput: no lookup succeeded without the bound, and over 90% of that throughput with it (`TestOverloadedDiskServesLookupsThatCanStillSucceed`) |
| A miss of the read cache skips its insertion while the lock is held | That lock caused a third of the trace's scheduling delay. Not timed alone |
| Scans and compactions read 256 KiB ahead themselves | The kernel's read-ahead was up to 16 MiB on this disk. Not timed alone, so it is not known to have caused the 3.9 s |

[The manual](../../docs/performance/index.md#beyond-the-memory) has their joint effect on an idle machine: 40% off the median and 30% off the p99 of uniform keys, for 12% more CPU time with skewed ones.
When the host withheld processors, 359f116d fell to 11,145 lookups/s and failed 236,053 requests, while 5e1c1b9d failed none.

On the shared machine, alternating runs of 15 s show mostly its noise, and **the new build failed lookups too**, while 490 threads were runnable and the control's p99 was 36 ms:

| Milliseconds | Before | After |
|---|---|---|
| Uniform: median | 16, 5.9, 998 | 355, 2.3, 5.0 |
| Uniform: p99 | 561, 52, 3,502 | 10,232 (35,519 failures), 61, 103 |
| Skewed: p99 | 659, 28, 46 | 142, 941, 47 |

**What stands between 10 ms and 5.** The disk does not. A uniform lookup costs about 250 µs of CPU time, of which its read is a fifth. Without cgo, each block that Pebble reads is
garbage, and its cache is on the heap. Under that load a collection began every 1.7 s and marked for 50 to 100 ms, which is 3 to 6% of the time, and so covers the slowest 1%.
That is the likeliest cause, but no run without collections has confirmed it. A third of that garbage came from a defect of its own: each batch of changes decodes the whole registry twice,
which had grown by thousands of revocations from the repeated enrolment of the benchmark's agents. Next to try are a cache outside the heap, and pacing for compactions, which wrote 113 MB/s.
