# Forms drop the options of a schedule and the role of a manager

**Found by** an independent test.

**How it showed.** "Every day" replaced a schedule without its limit and its project. A new last day made a manager a reader, and
could not be removed.

**Cause.** The forms sent defaults for what they did not show.

**Fix.** The page shows the schedule, and a new interval keeps its options. The role defaults to the current one, and a checkbox
removes the last day.

**Tests.** `TestFormsKeepWhatTheyDoNotSet`.
