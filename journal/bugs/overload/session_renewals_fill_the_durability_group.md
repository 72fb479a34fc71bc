# The renewals of 2,016 protect sessions fill the `durability` group

**Found** by the [run on 224 machines](../../decisions/many-owners.md), on c40d5bff. Some protects exited with code 4, "no core answered", in the
first two minutes and without a fault. The group had applied 12,900 entries in 95 s, and several cores lagged.

**Cause.** Each running protect renews its session every 10 s, also while it waits for admission: 200 entries a second. `Apply` decoded the
table of 2,240 disks for each, which was 94% of its time in a profile of 359f116d, and the stores' polls decoded it once more.

**Fix.** A renewal does not load the table. The readers' shared table decodes only the sites whose bytes have changed.
`BenchmarkSessionRenewal` fell from 563 to 585 µs to 6.5 to 7.4 µs, in memory and with disks that have no paths.
Keeping the decoded table between entries was rejected: commands change it before they are rejected, and one missed change would make replicas diverge.

**Cost.** None. Every other command still decodes the table.

**Tests.** `TestSessionRenewalReadsNoSite`, `TestSharedSitesDecodeOnlyChangedSites`.
