# A listing's end proves an absence only after a whole scan

**Problem.** Mirrors and `aws s3 sync --delete` delete what a listing lacks. Eight reproductions showed listings that ended
regularly although the index was emptied, half filled, restored or changed between two pages.

## Where the state is

| Option | Result |
|---|---|
| A flag of the collection in `access` | Not built. It needs a new command, and one more commit after each first scan |
| The log index of the last whole scan, compared with the history | Not built. Collections of earlier releases have none, and would look unscanned |
| **A key in the shard while a scan is pending** | Chosen. The scan's last batch deletes it, and earlier state needs no migration |

Each batch of an earlier agent counts as the last one, since its collections could otherwise never be listed again. An agent reports
the end once for each epoch and incarnation, so a repeated `publish` sends no further batch. Before a scheduled scan it asks whether one is
pending, because its rounds cannot tell when a scan has ended. A scan that fails for single files still ends it: one unreadable
file must not hide a collection. After an unpublication or a restore, the shard then stores up to 128 subtrees with the skipped paths.
Mirrors keep those, and each scheduled scan is a whole update until they are indexed.

## Who is refused

| The index | Refused | Why not more |
|---|---|---|
| Is unpublished, or is being filled again | Every listing of current files | Snapshots and `ls --versions` are the way to the durable copies |
| Is being filled for the first time | Mirrors and S3 listings | A first scan can take days, and `ls` has every file that was published before it |
| Was restored | Mirrors and S3 listings | The origin may be gone for good, and `fetch` must then still restore its files |

## Renames during a listing

A listing can miss both paths of a renamed file only if the old one is deleted while it runs. So the shard records the last batch
with a deletion, and a mirror lists again if that has changed. Additions and modifications cost nothing.

The first version had only that check. But a scan deletes the old paths before it hashes the new ones, so a whole listing can fall
between the two. The record of a deletion therefore stays open until a batch ends its scan, and a mirror keeps the paths of open
deletions. Refusing mirrors meanwhile was built first, but a rolling buffer always has an open deletion. One common ancestor of the paths
would have been smaller, but a mirror of that buffer would then never delete. After an interrupted command the agent finishes the scan itself.
A round leaves deletions open while a scheduled scan has found changes and not ended, or a renamed file is unstable. S3 listings ignore them. They also stay open [while a renamed large file is hashed](../bugs/listings/renamed_large_file_vanishes_from_mirror.md).

| Option for a collection that never stops deleting | Result |
|---|---|
| Fail | Not built. It could never be mirrored |
| Hold one view of the shard for the listing | Not built. A slow reader would pin storage for hours, and could not resume at another core |
| **After four listings, delete only what all lacked** | Chosen. A file is missed only if a rename passes each of the four |
