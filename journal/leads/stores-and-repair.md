# Leads on stores and repair

Reviews of the code (by models) left these suspicions.

| Lead | Result |
|---|---|
| A group on two failed disks at a paused site is not rebuilt elsewhere | Reproduced and [fixed](../bugs/stores-and-repair/paused_site_blocks_repair_at_other_legal_site.md) |
| `status` gives a wrong reason for a site that a restored rule excludes | The same |
| A site that leaves with a stopped store blocks narrowings | Reproduced and [fixed](../bugs/regions/leave_with_stopped_store_blocks_narrowing.md). With a failed disk it is open |
| One stripe without a target stops every leave | Reproduced and [fixed](../bugs/sites-and-identity/unrepairable_stripe_blocks_every_leave.md) |
| It also stops all rebalancing | Reproduced and [fixed](../bugs/stores-and-repair/unrepairable_stripe_stops_rebalancing.md) |
| A decode never reads the intact rows of its own targets | No longer so: `decodeRows` reads them |
| An adoption forgets a retired fragment on a detached disk | Only under federation version 4 |
| A store confirms a deletion and keeps the file, if the placed copy in the same store is damaged | True by reading: `queueAdoption` then queues the correction that adopts or deletes the file. Not reproduced, and not changed |
| A quota follows a pledge that no disk backs; scrub timing; real unreadable sectors; trailers under faults; the estimates above 60,000 groups | Not examined |

These known issues were read again, and stay open without a new attempt.

| Case | Obstacle |
|---|---|
| [A move between two stores exceeds a full pledge](../bugs/stores-and-repair/move_to_second_store_exceeds_pledge.md) | The new copy must exist before the old one goes. It happens only if no other site can take the group |
| [Parity is rounded down](../bugs/stores-and-repair/short_unaligned_run_is_not_corrected.md) | The released format permits no fix |
| [Fragments of an undone restore stay](../bugs/restore/undone_restore_disables_store.md) | That history's backups may need them, so only a new approval could release them |
| [A leave with a failed disk blocks narrowings](../bugs/regions/leave_with_stopped_store_blocks_narrowing.md) | Only an operator can attest that disk's erasure, and the fault campaign requires that a leave succeeds without one |
