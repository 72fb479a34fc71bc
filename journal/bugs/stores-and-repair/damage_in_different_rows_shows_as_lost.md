# A copy with damage in different rows shows as lost

**Found by** an independent test (a model), as the remainder of [its missing repair](readable_stripe_with_row_damage_is_never_repaired.md).

**How it showed.** With one lost site, and two groups that had each lost another row, `status` counted an unreadable stripe and `ls` a lost copy
until the first repair had finished. The copy read back exactly.

**Cause.** A report of damage named a group, and no rows.

**Fix.** From federation version 5, a store reads the whole group before it reports, and sends a mask of 64 ranges of rows. A stripe is lost only if
some range lacks three groups, and otherwise has margin 0. The mask also has the rows that local parity still covers, so it stays true
when one disk fails. A marked group used to be left alone; now each correction reads it again and reports further rows, since the log counts on the rest.
The index of groups is unchanged: `status` reads a manifest only for a stripe that would otherwise count as unreadable.

**Cost.** One more read of the group before each report, and at each correction until its repair. Damage within the same 64th of a group
still counts as overlapping, as did [damage beside a missing file](row_damage_beside_a_lost_fragment_shows_as_lost.md).

**Tests.** `TestStripeWithDamageInDifferentRowsCountsAsReadable`, `TestReportOfDamageNamesItsRowsAndStaysCurrent` and
`TestReportOfDamageIncludesTheRowsThatNeedLocalParity`.
