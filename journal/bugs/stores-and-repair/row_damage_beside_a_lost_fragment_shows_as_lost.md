# A copy with row damage beside a lost fragment shows as lost

**Found by** a tester (a model), as a remainder of [the row masks](damage_in_different_rows_shows_as_lost.md).

**How it showed.** One site was lost. Two others each had one overwritten fragment on a working disk, and bad sectors in different rows of another.
`ls` and `status` reported a lost copy, which read back exactly.

**Cause.** The mask left out an unreadable fragment only if its disk was absent. Otherwise it named all rows.

**Fix.** It leaves out one fragment that has no intact range, and sets bit 63 if that disk works. The core counts the bit as a failed disk. Without the bit,
the failure of another disk would have left an unreadable group counted as readable until the store's next correction. `Apply` is unchanged, since it unites masks.

**Cost.** The last two of the 64 ranges share a bit. Rows that local parity covers still count, so that a mask stays true when a disk fails.

**Tests.** `TestReportOfDamageNamesItsRowsBesideALostFragment`, which fails without the fix, and `TestLostFragmentDamagesAllRowsOnlyBesideAFailedDisk`.
