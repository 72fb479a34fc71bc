# Renames in the update of a schedule

**Problem.** A schedule pins only saved versions, so it withholds the new path of a file that is renamed outside its own path. Dropping the old path makes mirrors delete
the file, and keeping it shares what may have been deleted. Three rules in a row each broke another case: matching by hash, then by hash and mtime, then also requiring a copy.
All read one state of the index, which is the same after `mv a b` as after `cp -p a b` and a later `rm a`.

**Rule.** An item that the index lacks stays if it has a saved copy, and more withheld paths have its content and mtime than when an update last found its original.
Each update stores those counts, where they are not 0, in `access` (`ItemDuplicates`), [with hashes of the duplicates](../bugs/jobs/schedule_keeps_deleted_file_or_drops_renamed_file.md).

| Option | Why not |
|---|---|
| Pin the new path | A copy belongs to a path, so members would depend on the origin |
| Save the new path with the run | The owner has not asked for copies there |
| Store when each entry appeared and disappeared | A record for every file and every deletion, and a rename can cross shards |
| Store the withheld paths | As large as the unsaved part of the project |
| Store only the contents that have a duplicate | Of two equal items, the renamed one would be dropped by the second update |
| Store the counts in the job | A replaced schedule would lose them |

**Limits.** A copy with the mtime and a deletion between the same two runs are a move, as `mv` makes it between file systems. Beyond 16,384 duplicated items of a collection,
no deletion is deferred. Under federation version 4 nothing is recorded. A file that is renamed and edited, or has no copy, leaves the project until the next `protect`.
