# After the upgrade, a federation that is 12% full refuses a write of 1,000 bytes

**Found by** an independent test of placement and repair (a model).

**Trigger.** plain use. Five sites have 6 disks and two have 3. One of the five pledges 16 MiB, the others 128 MiB.
cbb6760 saves 40 MB (2+2 x 4+1, the known bug uneven_disk_counts). Upgrade; protect 1,000 bytes.

**Expected.** accepted. Its 2+2 x 1+1 stripe has six legal sites with over 100 MiB free each, and takes nothing that
the old stripe could use.

**Got.** exit code 6, "groups of 12 KiB would leave too little room to repair the loss of two of the 5 sites ...
that have 5 working disks". `status` has no warning.

**Runs.** 2 of 2; 1 of 1 control (restart with cbb6760) passed.

**Cause.** placement/usage.go, lacksRoom. A deficit that exists without the new stripe (the old groups
exceed the small site) is carried along `order` in requiredBytes. Later sites cannot offset it, because each adds at
most maxSiteBytes to capacityBytes, however empty it is. So the condition is still violated when spareCounts[0] < 0,
and the write is refused. By the code, larger pledges at the other sites do not help.

**Same mistake elsewhere.** unrepairable_stripes_block_other_writes (no upgrade; two failed disks). Not run: a site
of an inner region of five or six lowers its pledge, or a smaller fifth site joins it, which would stop the outer
region.

**Fix.** `lacksRoom` drops a deficit for as long as the new stripe can still avoid the sites that have it.

**Test.** `TestOnlyADeficitThatANewStripeSharesRefusesIt`, which fails without the fix, and
`test/reproductions/hang/upgrade_refuses_every_write.py`.
