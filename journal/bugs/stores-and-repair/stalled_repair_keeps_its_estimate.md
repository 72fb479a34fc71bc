# A stalled repair keeps its estimated end

**Found by** a review of the known limits (a model).

**How it showed.** `status` showed a rate and an estimated end for up to a minute after the last repaired group.

**Cause.** The rate was the mean of the last minute.

**Fix.** The rate is 0, and there is no estimate, once no group has been finished for 5 s plus twice the longest pause in
that minute. The log records only finished groups, so a shorter pause cannot be told from a transfer.

**Cost.** A repair that finishes fewer than two groups a minute has an estimate only for some seconds after each.

**Test.** `TestStalledRepairHasNoRate`, which fails without the fix.
