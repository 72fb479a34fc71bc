# A restore gives a name to a user who does not exist

**Found by** an independent test of restores (a model).

**How it showed.** A collection was transferred to a user who was added after the backup, and that user's site was
destroyed. After the restore, nobody could read the copies, and the administrators' `transfer` exited 3 with
`user "bob@site06" does not exist`. The same happened with surviving replicas if the whole site had joined after the backup.

**Cause.** A restore keeps the transfer, but only a replica supplies users, and only for the backup's sites.
`GetAbandonedName` required the owner's record.

**Fix.** Under version 3, an owner without a record counts as abandoned if the site is lost or is not in the directory.
At any other site, its administrator adds the user.

**Cost.** The administrators of a key threshold of sites can take a name of a site that awaits its readmission.

**Tests.** `TestAdministratorsTransferANameWhoseOwnerARestoreHasLost`, and
`test/reproductions/loss/restored_transfer_to_unknown_user_strands_data.py`, also with `--later-site`.
