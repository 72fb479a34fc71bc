# A waiting expulsion completes when its site is down, so a recoverable copy is lost permanently

**Found by** an independent test of the design (a model).

**How it showed.** Two of a stripe's sites were destroyed, so the expulsion of a third waited. When that site was down
for the grace period, it was expelled, and the copy was lost.

**Cause.** The search for dependent stripes skipped those with three groups at lost sites, although a lost site can
return.

**Fix.** A stripe is skipped only if three groups are reported as damaged or were given up by an administrator: a site
or store that was declared lost, or two failed disks that are being removed.

**Cost.** A copy that really is lost delays an expulsion until administrators declare that.

**Test.** `TestStripeDependsOnASiteUntilItsRecoveryIsRuledOut`.
