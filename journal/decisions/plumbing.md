# One backoff, one periodic loop, one bounded cache

Each subsystem had written its own retry delay, ticker loop and cache eviction. They are now
`base/retry`, `base/timing` and `base/cache`.

## Backoff

| Caller | Delay | Jitter |
|---|---|---|
| Calls to another node (`retry.Default`) | 100 ms to 1 s | yes |
| A store's repair calls | 200 ms to 1 s | yes |
| Raft streams | 25 ms to 1 s | no |
| Failover between cores | 20 ms to 1 s | no |
| An agent's relay connections | 50 ms to 2 s | yes |
| Key resharing | 250 ms to 1 min | no |
| Upload of a fragment group | 500 ms to 5 s | no |
| The simulator's polling | 20 to 200 ms | no |

Only the upload changed. Its delay grew by 500 ms over 12 attempts, 27.5 s in all. Doubling between the
same bounds would have taken 37.5 s, so it now makes 10 attempts, in 27.5 s again.

`cenkalti/backoff` v5 did not fit. Its jitter exceeds the maximum delay, its loop gives up after 15
minutes unless told otherwise, and its delay is mutable state, whereas the key coordinator derives the
delay from a replicated failure count. An adapter would have been longer than the formula.

Raft's election and retransmission timers and the repair scheduler's scan interval stay where they are:
they are deterministic code, which may not sleep or use the global random source.

## Periodic loops

The loops differed in two ways: whether the first iteration waits, and whether the interval counts from
the start or the end of an iteration. `timing.Repeat` has an option for each, so every loop kept its
schedule. It is an iterator, so that a body can `return` its result. Loops that also wait on another
channel, or compute each delay, remain as they were.

## Caches

Six maps emptied themselves when full (coverage, resolutions, visibilities, a transfer's seeds, and two
in the S3 version log), and a fetch's table of originals kept two generations. The agent's seed cache
looks like another, but it batches requests and expires by time, so it stays.

Nanoseconds per hit on 20,000 string keys; range of three runs on a busy 32-core machine:

| | 1 thread | 8 threads | Creation and first entry |
|---|---|---|---|
| Map and `RWMutex` | 39 to 55 | 51 to 84 | 280 to 350 |
| `golang-lru`, `Get` | 75 to 237 | 742 to 965 | 370 to 500 |
| `golang-lru`, `Peek` | 41 to 309 | 80 to 113 | 420 to 550 |
| `otter` | 156 to 475 | 15 to 20 | 3,700 to 6,100 |

True LRU takes an exclusive lock for each hit. `otter` scales best, but costs the most on one thread,
evicts in the background, and is expensive to create, which each small read and each access change does.
`base/cache` is `golang-lru` with `Peek`, which evicts in the order of writes, plus weights. Entries are
larger than a map's: the full coverage cache takes 12 MiB (the estimate for its map was 5 MB), and the
S3 version log's caches 9 MiB a disk (less than 8 before).

The read cache of `raftstore` was converted too ("Bound the in-memory caches with one type"), and
converted back ("Keep the read cache of the state machines on plain maps"), because its hits became
slower. The likely cause is one more pointer to follow into cold memory. Old and new alternated on the
busy machine; minimum, median and maximum:

| | Maps | `base/cache` |
|---|---|---|
| `BenchmarkCachedReader`, hits, 21 runs, ns | 86, 319, 505 | 177, 433, 794 (reverted) |
| The same, mostly misses, µs | 24.6, 30.2, 41.0 | 23.3, 29.8, 36.0 (reverted) |
| `StatWithoutNetwork` of a collection, final code, 24 runs, µs | 10.4, 14.5, 22.9 | 11.6, 15.5, 22.6 |
| The same, of a project | 19.8, 26.3, 43.2 | 22.5, 25.7, 30.7 |
| One hit with a resolution's key, 9 runs, ns | 52, 59, 74 | 62, 66, 70 |

A lookup in a collection now reads `base/cache` once, for its resolution. The 7 ns that this adds is far
below what the lookup benchmark could resolve.
