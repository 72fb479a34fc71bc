# A return of 3 s restarts the 15 minutes before a stripe without margin is repaired

**Found by** an independent test of the core (a model).

**Trigger.** a grace period of 24 h. Two holders of a stripe are killed. After 8 minutes they run for 2 to 3 s, and
are killed again.

**Expected.** outages add up, so the repair starts after 15 minutes of downtime.

**Got.** after 975 s of downtime, by_margin is [1, 0, 0] and nothing is pending or repaired.

**Runs.** 2 of 2; 1 of 1 control (no return) passed. The script takes 17 minutes.

**Cause.** The 15 minutes were measured from the start of the current outage, for sites and for stores.

**Fix.** Under version 3 the site table keeps the outages of each site and store for this delay, and they add up. The
first attempt reused the list of the grace period, but that merges outages up to 90 minutes apart and moves them back
in time, so a blip 40 minutes earlier hid the later ones.

**Cost.** It needs federation version 3.

**Test.** `TestBriefReturnsDoNotPostponeAStripeWithoutMargin`, and
`test/reproductions/hang/brief_return_postpones_urgent_repair.py`.
