# An outage drops the region of a schedule

**Found by** an independent test (a model).

**How it showed.** The first run of a schedule with `--region` failed because a store was down. A plain `protect` then saved the
path elsewhere.

**Cause.** Every refusal cancelled the pending rule, although the request of a schedule goes on.

**Fix.** A run of a schedule cancels no rule, and the core lets no other request cancel one within the path of a schedule that
has yet to succeed.

**Cost.** The rule stays pending after the schedule is cancelled, as after an interrupted narrowing.

**Not changed.** For the targets of links, the region applies from the first run. For the path of a
collection, the core applies it to uploads as soon as the schedule is accepted.

**A wrong guess.** The known issues listed the same gap for a project's schedule. A fix was built, and dropped when its test found that
`--every` refuses a project, as it did in 359f116d. `TestJobEndsAsItsProtectWouldHave` has that refusal.

**Tests.** `TestScheduleCancelsNoRule`, `TestRefusalKeepsThePendingRuleOfASchedule`, `outage_drops_region_of_running_schedule.py`.
