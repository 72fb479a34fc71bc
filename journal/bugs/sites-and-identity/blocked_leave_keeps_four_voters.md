# A leave that waits leaves five running sites with four voters

**Found by** an independent test of the core (a model).

**How it showed.** One of six sites began to leave. Another was destroyed, declared lost and repaired, so the leave
waited for a fifth site. Five sites ran and `status` had no warning, but two further site losses ended the majority.

**Cause.** `planVoters` excluded a leaving site, however few voters remained.

**Fix.** Working sites that are leaving fill the voter set up to five, as they already did for key shares. An
unreachable voter does not count towards the five, since it may be a replacement that has never started. A site that
is being expelled gets no vote back: it counts as a loss.

**Cost.** A leaving site votes for longer.

**Test.** `TestPlanVoters` and `loss/blocked_leave_keeps_four_voters.py`. One row of the former had expected four voters
for five sites of which one is leaving; that result now belongs to an expulsion.
