# Directory totals

**Problem.** A fully protected directory showed `size: 0, durable: false`, and only `ls -r --json | jq` could add up a tree, at
21 MB per 100,000 files. `du` of a root should take a second at two million files, and include the caller's own writes.

| Option | Why not, or result |
|---|---|
| Counters per directory in `Apply` | A total joins two Raft groups, and the commit of a stage makes files durable without writing them. Each write would also update every ancestor on 14 replicas |
| A full count per query | Two million files take 3.5 to 4.4 s (`BenchmarkRoot`, on a loaded machine). It is the cost of the first query, and grows with the collection |
| That count with a time to live | It omits the caller's own writes, or is a full count after each of them |
| **Chunks of about 2,048 saved files, invalidated by writes** | 8 to 16 ms after one change, at two million files |

Chunks are key ranges and not directories, so a directory of a million files and a million directories cost the same. Each
core wraps the writer of its state machines and marks the chunk of each written path with the log index. A chunk is valid if its
count was read from views that include its last mark. That needs no ordering between readers and `Apply`, and no queue that could overflow.
The wrapper is absent until the core's first query.

Three things change totals without a write of the path, and each needed its own rule:

- The commit of a stage. Only chunks that had an unreferenced copy depend on it.
- The installation of a Raft snapshot, which bypasses the machine. It drops the cache.
- A lost copy. While more than two sites are impaired, every query counts in full.

**A wrong guess.** At first only whole chunks were cached. A listing of 1,000 directories of 2,000 files then consisted of partial
chunks only, and was a full count each time. A range that takes 256 reads now becomes a chunk of its own.

**The first count** was bound by the one goroutine that finds the ends of the chunks: it read the index through the archive, and the
copies. Three consecutive runs of each build, at two million files and a high priority:

| Build | Seconds |
|---|--:|
| Before | 1.31, 1.14, 1.00 |
| The ends come from keys alone, those of the index and of the copies concurrently; half of the CPU cores count, not eight | 0.82, 0.58, 0.57 |
| The count also reuses its decoded entry and copy | 0.71, 0.44, 0.38 |

**On a real core** that was still 1.8 to 6.7 s for a million files. The fixture had hidden three things: a block cache that is cold, copies with extents,
and a first `du` after a protect, whose chunks exist and were recounted one after another, as were the directories of a listing.
So the serial pass is gone. A worker that has counted a chunk passes the last part of its range to an idle one. It splits at the middle chunk,
or else at a path that it finds with a few seeks. A count is stored only once its cursors have closed, because only that reports a read error.

| Change, at a load of 300 to 400 | Before | After |
|---|--:|--:|
| Workers share ranges, with the next two changes: two million files after a restart, at a high priority | 1.09, 0.92, 0.91 s | 0.41, 0.72, 0.46 s |
| The same: `ls -l` of 10,000 archived directories | 6.5 s | 2.0 s |
| Only the needed fields of a copy are decoded: that part of a profile of a million | 0.94 s of CPU | 0.29 s |
| A join resolves an archived path once, and the archive's resolver shares the cursor of the records: `ls -r` of a million | 13 and 14 s of CPU | 7.3 and 8.8 s |
| Each seek of the index ends at the next copy: a million released archived files, whose directories keep hidden records | 10.8 s of CPU | 2.9 s |

Sharing the cursor of the index too gained nothing measurable, and let a caller's path change beneath it, so that was dropped. What remains is
mostly Pebble's iteration. Totals on disk would avoid it after a restart, but would have to be tied to the flushed state and to the history of a restore.

Filling the cache when a core starts was not built. Every core would count every collection, also those that nobody asks it about,
and would then observe each write of the index.

**`stored_bytes` of a subtree** has no exact value, because files share stripes and blobs. Summing the stripes that it touches does not add
up over directories, and needs a blob lookup per file. It is the collection's counter, divided by the sizes of the copies.

Measured with `go test ./internal/server/core/totals -run - -bench Root`.
