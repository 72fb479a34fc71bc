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

With those changes, b6c3ac37 gave the figures of [the manual](../../docs/performance/index.md#beyond-the-memory). The disk now reads only
the lookups' 160 MB/s, and the medians are under 1 ms. What remains:

- Three quarters of the uniform lookups overflow into gRPC calls. A batch of one connection waits for its slowest read before the
  next begins, so the connection carries about 5,000 a second. An ordered pipeline without that barrier is the next thing to try.
- An overload does not end by itself. Once the compactions had delayed the lookups beyond their timeout, nearly all timed out for the whole
  minute, also while the disk was idle. a5f72c57 kept its rate in that phase, on another VM, so this may be a regression.
- 200 concurrent listings hold 500 MB of pages.
