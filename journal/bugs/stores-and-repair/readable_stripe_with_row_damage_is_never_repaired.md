# A stripe with damage in different rows is never repaired

**Found by** an independent test: `readable_stripe_with_row_damage_is_never_repaired`. With one lost site and two damaged groups,
and no owner to regenerate them, nothing was scheduled, although the copy read back exactly.

**Cause.** A store reports a whole group as damaged for one row, and the scheduler gave up at a negative margin.

**Fix.** `selectRowDecodes` schedules one decode at a time unless three groups are wholly unreadable, first for those groups.

**Cost.** A stripe whose damage is in the same row is tried again in each scan, and raises `repair_failing`.

**Test.** `TestStripeWithDamagedRowsIsDecodedWithoutItsOwner`.
