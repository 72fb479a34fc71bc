# A brief outage of three stores made a write that fits exit with code 6

**Found by** an independent test of placement and repair (a model).

**Symptom.** Nine sites pledge 16 MiB, and the agent cannot reach three stores for the first 17 s of a `protect` of
26 MB. It failed after 13 s with "too few pledged bytes". cbb6760 succeeds.

**Cause.** The fix of protect_fails_although_agent_reaches_enough_sites.md reserves the stripe again without the failing
sites. The narrower layout needs more bytes, and its refusal ended the job. The exclusions also lasted for the whole job.

**Fix.** The agent repeats a refused reservation without the exclusions, and that stripe gets all ten attempts.
Exclusions expire after 5 minutes. A failing stripe renews its own, since two slowly failing sites could otherwise
replace each other without end.

**Cost.** During a lasting outage, the job waits for seven failed uploads again after each expiry. The narrower stripes
of those 5 minutes keep their overhead, so a job of many stripes that nearly fills its region can still be refused.

**Test.** `TestExclusionsAreDroppedIfTheNarrowLayoutDoesNotFit`, `TestExclusionsExpireUnlessTheirStripeFails`, and
`test/reproductions/hang/brief_store_outage_refuses_fitting_write.py`.
