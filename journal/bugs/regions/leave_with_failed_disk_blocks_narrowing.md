# A leave with a failed disk blocks later narrowings

**Found by** a tester (a model).

**Symptom.** A site with a failed disk left with exit code 0, and erased everything. A later `protect --region` exited 4 until that site was expelled.

**Cause.** The leave ignored the queued deletions of failed and removed disks, for which a narrowing waits.

**Fix.** The departure waits for a failed disk until it works again or `disk remove --erased` has attested it. For a removed disk the site departs,
and `site leave` exits 4 until the attestation. Both name the disks. An expulsion waits for neither.

**A failed attempt** let the site depart in both cases. Other sites refuse the store of a departed site, so a disk that had only hung could never confirm its deletions.

**Cost.** A site that has lost or replaced a disk needs one more command for each before it leaves. This was [once rejected](leave_with_stopped_store_blocks_narrowing.md)
as contrary to the recovery promise, but that lists the attestation among the operator's actions, and a leave has an operator.

**Test.** `TestLeaveWaitsForTheDeletionsOfAFailedDisk`, which fails without the fix. The whole-system model now attests the disks that `site leave` names, each of which it must have replaced, removed or lost.
