# Restoring a backup without losing fragments

## Adoption

A backup's manifests name the disks of their day. After three disks per site were replaced, the restored
scheduler planned local moves onto the new disks, which already held the fragments. The moves failed,
since their sources were gone, and `abortRepair` queued their targets for deletion. `IsPreserved` did not
help: a local move keeps its generation, so the files looked as old as the backup.

| Option | Verdict |
|---|---|
| Give local moves a new generation | Keeps the files, but nothing ever reads them. Files that are already on disk keep their old generation |
| Adopt through `ReserveRepairs` and `FinishRepairs`, which version 1 has | The validator refuses permuted disks, another store of the site, a full pledge, and a site that the manifest gives to another group. All of these occur after a restore |
| Ask the manifest's store to read its copy before each deletion | The strongest evidence, but it doubles the reads of a drain, and stores of 35c7da3 cannot answer. Not built |
| A rule in the store, and one new command | Chosen |

The rule needs no log change, so it also protects a federation at version 1. A file with its manifest's
hash stays until the placed copy is known to exist. Inside one store that is a read. For another store
it is an acknowledgement after the last restore, from a store that is neither down nor damaged.

`AdoptGroup` replaces one placement. Three things were not obvious:

- Sites can have exchanged groups, so that each adoption needs a site that another group occupies. A
  damaged group therefore takes over the vacated placement, still marked damaged.
- The scheduler keeps reserving repairs that fail, and each cancels a correction that is verifying
  files. So a repair tries adoption itself, before it writes.
- A kept group blocks the local rebuild through which a store notices that its own group is missing. The
  adoption reports that damage instead.

The first version of the test required every path to survive, and failed with 4 of 16 missing. That was
correct behaviour: once two groups were adopted, repair decoded the others, and the duplicates went. The
test now requires every position of every stripe to stay on some disk.

On 35c7da3 the test with three of four disks replaced lost 7 of 36 fragments, and the one whose sites
have exchanged their groups lost 1 of 16, each counted at the first loss.

A known gap: an adoption that is delayed in flight while the other site comes back, the store deletes
its copy, and that site fails again, names files that are gone. The next reconciliation reports the damage.

## Periodic backups

Every core takes its own, so no site depends on another's cron job. They go to the metadata disks in turn
rather than to both: a disk failure then costs a day of freshness, and the space is halved. A sequence
number orders them, because pruning by date would let one clock step remove the newest. A core without
a majority takes none, so an outage cannot rotate the good backups out. The first follows 10 minutes
after a start, which keeps a crash loop from scanning the whole state each time.

## Indexes of a restored history

The first index was the larger of a clock value and the backup's index plus 2^40. For a backup of a
restored history the second always won, so restoring it twice gave the same indexes, stripe IDs and key
epochs. On 35c7da3 the test lost 6 of 16 fragments.

| Option | Verdict |
|---|---|
| Add the clock instead of taking the maximum | Repeats with a stopped or reset clock, and a clock far ahead leaves the exact range of JSON |
| A random first index | Unique, but stores, directories and key holders need a later history to be higher |
| A counter at the restoring site | The next restore may run at another site |
| Above every index that any node knows, plus a random offset | Chosen. Every node already caches the directory, whose version is a log index, and it survives `core reset` |

No rule can order two restores that share no node, so the parties that could be harmed check for
themselves. A store records the history that it follows, and a bound on the indexes that it has used,
before it acts; it refuses a history that does not start above that bound. A fixed distance would need
no later writes, but would refuse harmless restores by 35c7da3. A key holder joins no attempt whose
epoch it has already seen activated.

## Cores that miss a restore

A core that was down during a restore came back with the earlier history, and only its log said so. `status`
advised `core recover`, which succeeded; at four of seven sites it let them elect leaders of their own, with
no warning. Both sides now raise `histories_differ` in place of `core_waiting`, and refuse `core recover`.

The condition lasts until the peer sends an envelope without that history, is declared lost, or the core
restarts. Ending it when the peer falls silent would let a short outage permit the recovery. `core recover`
waits until 6 s after the core's start, since it could otherwise precede the first envelope. A core that
reaches no peer of the other history cannot know of it, and still accepts the command.
On 35c7da3 the test fails because the core that missed the restore raises no warning.

## Agents after a restore

A restore fenced every publishing epoch, but an idle agent sends nothing and so never learned of it.
`protect` lists the index, found nothing unsaved, and exited with 0 while a published file had no copy.

| Option | Verdict |
|---|---|
| Every agent sends an empty batch periodically | Log entries forever for a rare event, and `protect` could still run between two of them |
| `protect` always scans first | A walk of the whole collection for each call, and it fails whenever the directory is unmounted |
| Watch the directory's version, and confirm the epoch in `protect` | Chosen. A restore raises the version by 2^40 or more, and every node already follows it |

`protect` confirms its epoch with an empty batch after its work, not before, so that one commit also covers
a restore during the work; if the batch is refused, it starts again. Correcting the cache from the index
erases the evidence that files are missing, so the cache first records that a scan is due. That key
survives a restart, and 35c7da3 never reads it. The price is that after a lost cache, too, the first
`protect` scans the collection.

A release that was undone after the backup comes back with the restore. It already got its whole
retention period again, but nothing told anyone to use that time; the command's output now does.

## Releasing what a restore keeps

Fragments that the backup lacks were kept for ever, outside the pledges, and only `fsck` counted them. They are
worth keeping while a later backup may turn up, which no single site can rule out.

| Option | Verdict |
|---|---|
| Delete them after the retention period | Deletion by age, of data that was reported as saved |
| An approval in `access`, as for an expulsion | Stores read `durability` to decide a deletion, so the result would have to be copied there |
| Approvals in the restore's own record in `durability` | Chosen. The proposer passes the eligible sites and the threshold, and stores get the record with every manifest |

An approval names its restore, so one that is delayed, or that a backup contains, releases nothing after another
restore. The count comes from each store's reconciliation, by the rule of `fsck`, and travels outside the log; it
costs one more call to the core for each such stripe in each pass, and omits stores that do not answer.
