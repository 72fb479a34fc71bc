# Directory totals

**Problem.** A fully protected directory showed `size: 0, durable: false`, and only `ls -r --json | jq` could add up a tree, at
21 MB per 100,000 files. `du` of a root should take a second at two million files, and include the caller's own writes.

| Option | Why not, or result |
|---|---|
| Counters per directory in `Apply` | A total joins two Raft groups, and the commit of a stage makes files durable without writing them. Each write would also update every ancestor on 14 replicas |
| A full count per query | Two million files take 3.5 to 4.4 s (`BenchmarkRoot`, on a loaded machine). It is the cost of the first query, and grows with the collection |
| That count with a time to live | It omits the caller's own writes, or is a full count after each of them |
| **Chunks of 2,048 paths, invalidated by writes** | 8 to 16 ms after one change, at two million files |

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

Filling the cache when a core starts was not built. Every core would count every collection, also those that nobody asks it about,
and would then observe each write of the index.

**`stored_bytes` of a subtree** has no exact value, because files share stripes and blobs. Summing the stripes that it touches does not add
up over directories, and needs a blob lookup per file. It is the collection's counter, divided by the sizes of the copies.

Measured with `go test ./internal/server/core/totals -run - -bench Root`.
