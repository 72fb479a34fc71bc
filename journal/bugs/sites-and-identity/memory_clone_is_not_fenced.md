# A clone of a running store is not fenced

**Found by** a review of the manual's limits (a model).

**How it showed.** By reading only. An unfenced clone on 35c7da3 left 6 to 15 of 20 files restorable, because
acknowledged groups were split between the copies.

**Cause.** An instance's ID is in its memory, so the clone of a running virtual machine has the holder's ID and epoch. So
has a machine that is reverted to a snapshot with its memory.

**Fix.** The claims that a node sends every 2 s are numbered, and each has a nonce. Both change only after a response, so
a lost response, a retry or a failover repeats a claim. A core remembers the holder's highest claim, and tells a process
whose claim is lower, or has another nonce, that it is duplicated. That process starts again as a new instance, and
reports its former ID, upon which the other copy starts again too. The rules for clones of disks then give one of them
the next epoch, and its disks give no margin until they are reconciled. Each takes a random suffix of the boot ID, so that
`node select` can tell them apart.

Refusing the lower claim for good was rejected: it may come from the copy that has the node's address, or from the only
one. So was marking the instance at the first contradiction, which a delayed request of a single process also causes.

That missed a reversion by less than two claims, and one across a core's restart. So a store now claims at once after each acknowledgement,
and chooses a nonce only when it sends the claim. A process that is reverted to any earlier time then contradicts that claim. A core
that has not heard the preceding claim within 10 s says so, and the store reconciles at once. A write counter in each claim would have missed the
writes after the last claim. Withdrawing the disks at such a gap was rejected: each restart of a core would cost margin, and refuse the stripes in flight.

**Cost.** Three fields in a claim, one entry for each node in a core's memory, up to one claim for each group, and one reconciliation after
each gap. Nothing is logged.

That reconciliation reaches the newest stripes last, and those are what a reverted store lacks. So at a gap the store now also lists the stripes after the
last one of its previous pass. If all its files of one such group are missing, it withdraws every disk. That costs one listing for each gap.
`TestClaimGapWithdrawsTheConfirmationsOfAStoreThatLacksARecentGroup` fails without it, and asserts the first remainder.

**Remainder.** If the store only lacks groups of earlier stripes, as from repairs, they count until the reconciliation finds them. A reversion within the round trip of the
claim, or within 10 s of a change of cores and back, waits for the periodic one. Clones of disks
with one host name and machine ID that never run together send exactly what one node sends that returns to old images, so
no node can tell them apart. They are reconciled at each start.

**Test.** `TestClonedStore` claims with the instance and the credentials of a running store, and fails without the fix.
`TestOneProcessIsNeverReportedAsDuplicated` and `TestSecondProcessOfAnInstanceIsDetected` cover the core's rule. No real
virtual machine was cloned. `TestProcessThatIsRevertedWithinOneClaimContradictsTheRequestedClaim`, `TestCoreReportsTheClaimsThatItMayHaveMissed`,
`TestClaimGapIsPassedToTheRole` and `TestAcknowledgementRequestsAClaimAndAClaimGapAReconciliation` cover the later rules.
