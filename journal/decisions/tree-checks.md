# Checking whole trees

## Problem

The fault campaign compared single files. It passed on 35c7da3, although that release restored a renamed directory
twice and gave readers a Zarr store without its new chunks. `TestUpdatedZarrAndParquetReadAsLocally` reproduced the
second before the fix: 2,560 of 3,840 values were NaN, and the read succeeded.

## Design

The checks were written from the specification, before the features.

| Subject | Oracle | Why |
|---|---|---|
| Expected tree | The owner's directory, read with `lstat` | A simulated file system would have to model hard links and the mtimes of parents |
| Snapshots | The predecessor, with the protected subtree replaced | The tree is constant while commands run, so protects commute and no search is needed |
| Projects and tags | One porcupine history of commands and fetches | Additions, removals and tags do not commute. A killed command has two successor states |
| Regions | Two regions that only this workload uses, and one file size for each collection | A manifest names no file, and the `region` in `ls` is the product's own claim |

Identifying a file by its size alone was rejected: a pack of other files can have the same size. The retention period
is 1 s in the model test and 8 s in the campaign, so that a wrong release becomes a loss during the run.

## Found

- A protect that an `unprotect` aborted left the released path out, and committed a snapshot marked complete with the
  previous snapshot's tree at that path. A restore exited 0. Three seeds of three showed it within 20 rounds.
- Before region rules were in `Apply`, `regions` found a copy outside the narrowed region after 3 of 9 acknowledged
  narrowings.

## Wrong guesses of the model

Each failed a run, and the product was right.

- A protect of an unchanged subtree commits a snapshot if the root's mtime has changed: the root is an ancestor.
- A prune releases an incomplete snapshot that is newer than ones it keeps.
- A fetch of a tag creates withdrawn directories, because they stay in its list.
- A file that was added by name stays pinned after its deletion.
- A path that was added beneath a removed one stays, unchanged, when their parent is added again.

## Not covered

Links to entries of the tree, directories without write permission, edits during a scan, `unprotect --undo`,
`project add --snapshot`, a second collection in a project, and file systems without locks. A snapshot with a
released entry may fail for that entry; the test does not require it to.

## Coverage as a speed limit

With snapshots and blobs in the load, 3 of 34 default runs missed a `coverage` minimum: 23 and 24 of 25 protects, and 1
of 2 releases. In the last, the owners had drawn only two releases, and a partition took one. A minimum in a run of
fixed length is a speed target, and a `protect` now takes 11 round trips instead of 6. Lowering the minimums would test
less, so the faults now continue until they are reached, for at most twice the duration. An independent review found
the safety checks unchanged, and liveness weaker: a federation at half the speed passes. The summary therefore shows
the extension as the wait for `coverage`.

The same runs failed `snapshot-reads` three times. A store denied a stripe that a compaction had replaced, and the
reader took that as final: once because no core could answer its second listing, and twice, it seems, because another
stripe had used up the timeout. The first fix covered only the first path. Both now report the file as unavailable.

The next 57 runs found two more faults. A project's item was pinned again during a read whose stripe had moved, and the
reader reported the store's denial instead of the change. And twice a `protect` exited 0 while its file stayed listed as
not durable: `unprotect` had deleted the copy, an interrupted protect had saved it again, and the next one saw an
unchanged entry with a copy, so nothing claimed it. The snapshot model had no `unprotect` among its random steps.
