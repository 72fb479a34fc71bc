# Archived files

**Problem.** Labs protect data in order to delete it. A deleted original left the listings, then the projects at the next
update, and finally lost its copy in a prune.

**Where the state lives.** Keeping the entry in the index with a flag would have left every reader unchanged. But the index is the
agent's, an agent of 6960906 would delete the entry, and `unpublish` clears it. The hold must also be in `durability`, where deletions
are decided. So the archive is a second sorted set there, and one cursor (`core/archived`) merges it into the index for listings, fetches,
snapshots, projects and totals. Agents get the plain index: one that saw an archived entry would record it as indexed, and then never
send the file that a fetch brings back.

**The hold** is the existing pin of a project's protect, plus a flag that refuses `unprotect`. Reusing the holds of tags was the
alternative, but every caller takes those for a project's name. With the pin, sweeps, prune forecasts, lifetimes and restores needed no change.

**Conflicts between archives** are decided by snapshot ID and not by log index, so a late command cannot put an older version in front.

**Order of the steps.** The hold precedes the checks, so nothing that was checked can be released meanwhile. The price is that
`archived: true` does not prove a finished archive. A second state, "confirmed", would double the writes, and a restore from the
required backups would lose it. Instead `-0` prints the paths from the last step.

**A last scan** was not in the first plan. An archive can take days, and `archive && rm -r` would delete whatever arrived meanwhile.
The same scan names every omission, so the protect job needed no option.

**Exclusions warn and credentials fail.** Both are lost by `rm -r`. The owner chose the former, and a failure would make each directory
with a `.DS_Store` impossible to archive.

**Version 5 reverses that.** `archive && rm -r` reads no warning, so exclusions, temporary files, ACLs, extended attributes and open
writers fail, and `--accept-loss` names each kind. Setuid bits, hard links and devices still warn: they hold no content, and most shared
directories have the setgid bit. The agent's `inspection` decides, so an earlier client is refused too.

**A replaced version** is decided in the index shard, by the last hash of each path with an archive. A flag in the archive record was the
alternative, but it would commit in another group than the replacement, so a crash between the two would reveal the version. The hash also lets an
owner put the version back without a new command. The core names those paths from its own replica of `durability`, without a read barrier, at
both the replacement and its deletion. A change of type only hides, since no version takes the place of a directory's files.

No rule keeps a shredded file listed and a redacted one hidden. `truncate` and a redaction by truncation are the same system call, and
`shred` and an encryption in place write the same kind of bytes. A time limit fails too, since a redacted file may be deleted at once, and so does
counting only the versions that a command has indexed, since readers get those of background scans. A disclosure cannot be undone, whereas a
hidden version is held. At first it therefore stayed hidden from everyone.

That argument holds only for one view of the tree. Whoever reads snapshots may read the version in both cases, so they now list it. Projects and
new snapshots do not, since a project's readers would get it. The owner's restore could write it, with a warning, but the restored directory is
published next, which would undo a redaction for good. It fails for that file instead, unless the file is named.

Another reader's mirror already has the bytes, so keeping them discloses nothing. It must learn which files to keep. Their paths would tell a later reader
the names of deleted files, and their hashes would confirm a guess of what was redacted. The core sends 64 bits of a hash of path and mtime.

**The targets of links are held, but not listed.** Their records have the snapshot ID 0, which no cursor returns, so releases, undo and backups
need no second kind of hold. Listing them shared what the owner had not named. Holding nothing would lose the content of git-annex links.

**Files whose originals are gone** are skipped. Otherwise a monthly `archive --older-than` would read the whole history each time.

Deleting archived originals leaves a tombstone in the index for each file, and a plain seek reads all of them up to the next
live key. Lookups for archived files therefore pass Pebble a limit. `BenchmarkArchivedRoot` counts 200,000 such files in
1.5 s instead of 3.4 s on a loaded machine, and the time no longer grows with the square of their number.

**Pages overlap.** An archive of 200,000 small files took 18.5 and 19.3 s, against 5 s for their protect. Each page of 2,048 files waited
for its own commit, read barriers and stores. With eight pages in flight, one run took 9.7 s: the hold 2.1 s instead of 7.6, and the check 2.4 s
instead of 7.0. Replies stay in order, so a client resumes as before. Only one page at a time asks the stores, because neighbours share
stripes, and each would hash them again. The last step did not gain (2.3 s against 2.0), since its time was two lookups for each file and not the
round trip. Those now run in the concurrent part, whose own gain is not measured. The lookups are the largest term that remains.
