# A refused narrowing lets a link's target leave its region

**Found by** an independent test (a model).

**How it showed.** A narrowing that was refused in an outage cancelled the pending rule of a target, and a running job then saved
the target elsewhere.

**Cause.** Requests share a pending rule, and a job resolves regions long after it has bound the targets.

**Fix.** A protect keeps the region of each target itself, and applies it to what the core resolves. That covers every request
that can cancel the rule.

**Cost.** One map entry for each target during a protect.

**Not changed.** The rule is still cancelled. The next protect of the link or the target begins it again.

**Tests.** `TestLinkTargetKeepsItsRegionAfterItsRuleIsCancelled`, `refused_narrowing_lets_link_target_leave_region.py`.
