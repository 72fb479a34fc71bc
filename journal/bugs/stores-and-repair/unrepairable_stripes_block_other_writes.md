# Two failed disks at one site stop the writes of a federation that is 12% full

**Found by** an independent test of placement and repair (a model).

**Trigger.** ordinary fault. Seven sites have 4 disks. One pledges 16 MiB, the others 128 MiB. Protect 30 MB (2+2 x
2+1). Two disks of a large site fail. Protect 1,000 bytes.

**Expected.** accepted, as by cbb6760. Its 2+2 x 1+1 stripe has six legal sites with over 100 MiB free each.

**Got.** exit code 6, "groups of 12 KiB would leave too little room to repair the loss of two of the 6 sites ...
that have 3 working disks; raise their pledges".

**Runs.** 2 of 2; 1 of 1 control (one disk) passed; cbb6760 passes with the trigger (1 of 1). Cause and fix: those
of upgrade_refuses_every_write.md (placement/usage.go, lacksRoom). The failure leaves the old stripe six legal
sites, of which one is too small for its group. That deficit is charged to each new stripe, although none needs the
small site.

**Fix.** `lacksRoom` drops a deficit for as long as the new stripe can still avoid the sites that have it.

**Test.** `TestOnlyADeficitThatANewStripeSharesRefusesIt`, which fails without the fix, and
`test/reproductions/hang/unrepairable_stripes_block_other_writes.py`.
