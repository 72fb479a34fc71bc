# A paused site blocks a repair that another site could take (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** A lost group has two legal targets: a site that has paused repair, and the owner's. The stripe stays at margin 1 for the whole pause, and `status` does not warn.

**Cause.** `ListReplacements` keeps only the targets with the lowest penalty, which drops the owner's site. The scheduler applies pauses afterwards, and has no target left.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/paused_site_blocks_repair_at_other_legal_site.py`, which is expected to fail.
