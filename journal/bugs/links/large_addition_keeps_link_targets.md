# A large addition keeps its link targets shared

**Found by** a review of the manual's limits (a model).

**Symptom.** An addition with over 16 MiB of link chains only warned, and its targets stayed shared after their links were removed.

**Cause.** The chains did not fit the log entry, so every item of the collection was recorded as added by name.

**Fix.** Such an addition or update is refused with exit code 2.

**Cost.** Its directories must be added or updated in several commands.

**Test.** `TestChangeWhoseLinksExceedTheLogEntryIsRefused`.
