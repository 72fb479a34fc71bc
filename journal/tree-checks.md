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
