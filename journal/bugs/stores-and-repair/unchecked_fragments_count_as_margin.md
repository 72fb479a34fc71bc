# Fragments that cannot be checked count as margin

**Found by** a review of the manual's limits (a model).

**How it showed.** While opening a fragment failed with `ENOMEM`, reconciliations and corrections failed, and its disk stayed confirmed.

**Cause.** Only a refused permission withdrew a confirmation.

**Fix.** Every inconclusive read in a reconciliation or a correction does. A scrub passes its failures to the corrections.

**Cost.** A brief lack of memory or descriptors takes that disk's margin until the retry and one reconciliation have succeeded.

**An overdue pass** at first only warned, so one file whose `open` hangs stopped all reconciliation with the margin kept. Withdrawing at the
warning was rejected: a busy store would make `protect` upload everything again in each cycle, and two minutes without a majority would
unconfirm every store at once. A store now withdraws all its disks after two minutes in which an overdue pass made no progress although the cores answered.
An overdue pass that ends incomplete withdraws the disks whose fragments it skipped. Both cost those disks' margin until a pass succeeds.

**Remainder.** An overdue pass that still advances keeps the margin, for the first reason above.

**Tests.** `TestDiskLosesItsConfirmationWhileAFragmentCannotBeChecked`, `TestOverdueReconciliationWithdrawsConfirmations` and
`TestOverdueReconciliationWithdrawsTheDisksOfAManifestThatItSkips`. With real processes and a FIFO in place of a fragment, the warning came
after 117 s, and the margin went after 234 s.
