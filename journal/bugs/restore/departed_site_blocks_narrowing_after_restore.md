# After a restore, a site that once left blocks every narrowing

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A site left and erased its disks. After the restore and the release of a later backup, each `protect --region` exited 4 and named that site.

**Cause.** The release asks every disk of the table to confirm that it has deleted its preserved fragments, and narrowings wait for each.

**Fix.** They do not wait for that at a site that has left and is still suspended. It cannot have begun its leave since the restore. Exempting every site that has
left was not built: a lost site completes its leave with unconfirmed deletions, and narrowings must wait for those until `disk remove --erased`.

**Open.** If the backup precedes the leave, the site's groups are deleted again, and nothing shows whether the site had confirmed that. The narrowings of their
files wait until its administrator runs `disk remove --erased` for each disk, or it is expelled. Nothing was built for that. From reading, a site that leaves while it still
has preserved fragments is wrongly exempted after a further restore.

**Tests.** `TestNarrowingAfterARestoreIgnoresASiteThatLeftBeforeTheBackup` fails without the fix, and the tester's script holds.
`TestNarrowingAfterARestoreIgnoresASiteThatLeftSinceTheBackup` is an expected failure.
