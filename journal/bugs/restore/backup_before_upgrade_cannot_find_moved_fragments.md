# After restoring the runbook's pre-upgrade backup, copies whose fragments moved are unreadable

**Found by** an independent test of the operator's tools (a model).

**Trigger.** rare fault. Backup under 35c7da3, upgrade, `disk replace` at two sites, one site destroyed, restore.

**Expected.** the copy is readable: all its fragments but one group are on running stores.

**Got.** the federation falls back to version 1, and the activation waits for the dead site, which a restore always
has. Version 1 adopts no fragment, so `cat` fails. Holders cannot have a later key epoch adopted either ("KeyEpoch
has a later or unknown value of key_id"; `status`: "any 3 of 0 sites"). This lasts until the dead sites are lost (24
h); the runbook does not say to declare them lost. Meanwhile every other guarantee of later versions is off too,
such as unconfirmed disks.

**Cause.** The activation waited for sites that were gone.

**Fix.** The restored directory records the version that surviving nodes had reached. If that is the supported one, it
is activated without waiting.

**Cost.** A federation that had not reached the supported version still waits until the dead sites are declared lost.

**Tests.** `TestRestoreTakesRestrictionsFromCachedRegistries`,
`test/reproductions/hang/backup_before_upgrade_cannot_find_moved_fragments.py`.
