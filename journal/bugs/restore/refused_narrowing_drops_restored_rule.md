# After a restore, a refused narrowing lets repair write outside the region

**Found by** a review of the fixes of restores (a model), and reproduced on real processes.

**How it showed.** A restore carried a narrowing over. The owner repeated `protect --region`, which exited 6 for lack of
room. Repair then regenerated the wide stripe at three sites outside the region. The
[agent's own check](restore_regenerates_outside_region_of_agent.md) did not apply, since cbb6760 had made the narrowing.

**Cause.** Repair recognizes a carried-over rule by its being both confirmed and pending. The refusal cancelled the pending
part.

**Fix.** After a restore, a cancellation leaves such a rule pending. If a still narrower region has replaced the pending
one, the rule binds repairs meanwhile, and the cancellation begins it again if it is still violated. `Apply` is unchanged.
Letting every confirmed rule bind repairs would have restricted all wider stripes of a large collection for good.

**Tests.** `TestRestoredRuleOutlastsACancelledNarrowing`, and
`test/reproductions/placement/refused_narrowing_drops_restored_rule.py`.
