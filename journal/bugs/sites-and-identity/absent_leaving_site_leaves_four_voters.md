# A leaving site's brief absence leaves four voters

**Found by** an independent test of [an earlier fix](blocked_leave_keeps_four_voters.md) (a model).

**How it showed.** One of five remaining sites was leaving, and was away or cut off for 45 s. It lost its vote without a
successor. Two other sites were then destroyed, and the three that ran had no majority.

**Cause.** `planVoters` kept a leaving voter only while that worked.

**Fix.** An absent leaving voter stays while fewer than five others vote, unless it is lost or being expelled.

**Test.** `TestPlanVoters` and `loss/absent_leaving_site_leaves_four_voters.py`. The row `uSuuul` of the former had expected
four voters.
