# Mirroring a project's directories

## Problem

A project held only items, and `project update` pinned newer versions of those. After an append to a Zarr store, members
got the new `zarr.json` without the new chunks; after a rewritten Parquet partition, both partitions. Adding a parent
shared a removed participant again, a git-annex subdirectory was shared without its data, and `--timeout` was a total
deadline.

## Decisions

**Rules in `access`, tombstones in the shard.** A stage's access entry stores the added directories. A file added by name
stores a rule only where it overrides another, so a list of a million files adds none. Dropped paths are items with an
empty value, so the access entry is as small for a million of them as for one, and every earlier version keeps its tree
for tags. Pruning deletes a tombstone last, and only if no retained version has an item at its path.

**One merge for additions, updates and snapshots.** It compares a sorted source with the items and stages the
differences. Because a stage now depends on the version that it read, its publication has no effect if overlapping paths
have changed, and the core compares again. Comparing whole item versions would have been simpler, but would serialize
jobs that each add their own file.

**Runs with a digest.** The shard used to copy whatever a run held when it applied, so a stage could mix states of the
index, or copy a removed path that appeared inside a run. Sending every entry is exact but puts each one in the log
again. A run now carries a digest of the core's view, and only a run that differs is sent as entries. Version 1 has no
digest, and always sends entries.

**The core calls the agent.** The index lags by ten minutes on NFS, and even with notifications it holds half of a write
for a moment. Only the core knows which paths an update covers and which targets the staged project lacks, so a client in
between would have relayed both lists. An agent of 35c7da3 has no such call; the client publishes the collection instead.
With the agent offline nothing shows whether the index is whole, so the command fails and names `--no-scan`.

**Links are checked against the stage.** The core reads its own unpublished stage, and has the agent resolve the links in
batches of 4,096. `--links content` adds targets at their own paths: replacing a link by its content would give an item
whose path no entry has, which the agent could not serve. The agent resolves like the kernel, but examines nothing outside
the collection, where a hung mount could block it.

**Directories of version 1** come from the history. That has only the first 256 paths of an addition, and an update's record
looks like the addition of a whole collection; trusting it would have told the owner of one named file to share everything.
The rest is inferred from the items, and stored by the first update. A wrong inference fails an update and never adds a file.

## Measurements

Three sites with 30 ms round trips, on a machine with a load average of 100 to 130 from other work. Single runs unless a
range is given.

| Case | Time |
|---|---|
| `publish` of 1,000,000 unchanged empty files | 1.7 s |
| `project add` of them, with and without the scan | 3.0 s, 1.6 s |
| `project update` without changes, with and without the scan | 3.0 s, 1.1 s |
| The same, 3 runs, by default and with `--links content`, which lists the tree's links | 3.4 to 6.3 s, 4.2 to 6.6 s |
| `project update` that drops all of them | 3.1 s |
| `project add --links content` of 20,000 git-annex links | 3.5 s |
| `project add` of one file's directory, 3 runs, with and without the scan | 0.19 to 0.22 s, 0.16 to 0.21 s |

## Wrong guesses

- An item cursor looked repeatable, but a second seek of the same path returned the next item, because the first had
  consumed its stages. Merge joins never did that; the checks of links and of old directories do.
- An offline agent made every core answer "unavailable", so the client tried them all and timed out without the cause. The
  core now says what it waits for before it calls the agent.
- The first test for "this record was an update" looked for an older item equal to its entry. A `touch` of every file
  defeated it; it compares hashes now.
- A concurrent `unpublish` empties the index, which an update would mirror. The publication refuses that.
