# Fragments that cannot be checked count as margin

**Found by** a review of the manual's limits (a model).

**How it showed.** While opening a fragment failed with `ENOMEM`, reconciliations and corrections failed, and its disk stayed confirmed.

**Cause.** Only a refused permission withdrew a confirmation.

**Fix.** Every inconclusive read in a reconciliation or a correction does. A scrub passes its failures to the corrections.

**Cost.** A brief lack of memory or descriptors takes that disk's margin until the retry and one reconciliation have succeeded.

**Remainder.** A pass that is only overdue withdraws nothing: a paused scrub would otherwise make `protect` upload everything again.
`TestOverdueReconciliationWithdrawsConfirmations` is an expected failure.

**Test.** `TestDiskLosesItsConfirmationWhileAFragmentCannotBeChecked`.
