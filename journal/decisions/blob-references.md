# References to blobs

## Problem

On 35c7da3 a copy owned its extents, so a renamed directory of 1.6 GB was stored again. Sharing content between
paths and versions needs reference counts that no race breaks, at little cost for a small file, and a narrowing must
still find a path's data.

## Counting

| Option | Result |
|---|---|
| A stripe counts copies | A link of a 40 TiB file would rewrite 41,000 manifests. Rejected without measuring |
| A stripe counts blobs, and a blob counts copies | Chosen. A link writes the copy and one header |
| All ranges in the header | Authorizing one stripe would decode 41,000 ranges. Kept only for a blob of one record; any other has a key per origin stripe, and a reverse key |

`BenchmarkCommitSmallFiles` applies a commit of 8,192 files to a key space in memory. Three runs each, on a machine
with a load average of 110 on 32 cores:

| Record format | Time per file | Log bytes per file |
|---|---|---|
| 1 | 3.3, 3.3, 4.1 µs | 49 |
| 2 | 9.5, 13.3, 14.3 µs | 53 |

A small file has one more key, at a random position. Headers are read through one iterator per command, and each
is written once per command however many copies change. Keys of fixed size then cut the allocations per file from
28 to 23 (format 1: 12), and the time to 8.8, 10.1 and 10.8 µs, beside 4.2 to 4.5 µs for format 1.

Before that change, a `protect` of 30,000 random files of 1 KB on five sites, in alternate runs at a load average
above 120:

| Record format | Wall time | CPU of the five cores |
|---|---|---|
| 1 | 1.4, 2.6, 1.9 s | 1.7, 1.8, 1.8 s |
| 2 | 1.8, 2.4, 2.2 s | 3.5, 3.0, 3.2 s |

So the index by hash costs each core about 10 µs per file. The wall times are too noisy to tell how much of that a
user waits for.

For a blob of 41,000 stripes, one run on the same machine applied the root in 0.83 s, a successor that reuses all
of it in 0.90 s, the deletion of the base in 0.87 s, and a link in 0.3 ms. The first three update every manifest,
as the deletion of such a copy of format 1 does.

## Reuse

The writer reads its base's pages some time before its root commits. Checking that the base's hash still has a blob
is not enough: a lost blob is replaced under the same hash, with other addresses. So the dropped ranges serve as
the proof of identity. The base must have all of them, and they must include its root.

Requiring full redundancy of every part would make one site's outage near the end of a long upload discard all of
it, which format 1 does not do. The session's own parts therefore only have to be readable.

Parts expire by hash. If each expired with its own session, an upload that resumed on the sixth day and took two
would lose the earlier ones.

## Regions

A stripe's items name the path from which each record was read, which after a link is not the only one.

| Option | Result |
|---|---|
| A link extends the stripe's range of paths | Links of `a` and `z` would refuse the narrowing of `m`, which was never saved |
| A link records its path for each stripe | One more write per renamed file, and 41,000 for a large one, on the main path |
| Search from the path's copies, and leave traces when a reference ends | Chosen. Only deletions, replacements and duplicate uploads write |

A trace by path is not enough. After a rename whose old copy has expired, the new path has never had a copy, and yet
its content is in a wider stripe. Hence the traces by hash. The price is that a file which is duplicated outside the
narrowed path also counts, until its old stripe is gone; empty files are exempt.

Deleting the traces with their stripe needs a reverse key for each, and up to four million deletions in the entry
that confirms 256 stripes. The sweep deletes them instead, in bounded batches, within a day.

A narrowing ignored the fragments that a restore preserves, although they may hold any path. It now waits for their
release, and for a reconciliation of every disk after it. The release reuses the confirmation of disks with no range
of stripes, so nothing loses its margin.

## Mistakes

- The marker of the items of format 2 was a zero byte at first, which is also collection 0. A property test found it.
- A copy that a stage links has no session, and the sweep waited for that session's end for ever. This is now the
  planted bug `immortal-link`.
- `LinkCopies` lacked the publisher's ID. The tests of the state machine could not see that, because their driver
  fills it in; a run on real processes did.
