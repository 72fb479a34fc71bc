# With one link cut, `ls` omits a file that is in every version of the project

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. Cut the one link between the reader's site and the `access` leader. The owner changes
file a, and runs `project update`. Wait 11 minutes; the delay is a constant, so the script takes 12.

**Expected.** a and b in either version, or exit code 4.

**Got.** after 650 s, `ls -r` and `find` print only b, without a warning, and exit 0.

**Runs.** 2 of 2. `--control` was not run; in the second run, the owner's site listed both files at the same time.

**Cause.** The shard deleted superseded items after 10 minutes, while a replica listed the version that needs them
for an hour.

**Fix.** A group that is over 15 s old serves no lookup while another group is current, because other cores then
have a better answer. For a site that reaches no majority, items now stay for 92 minutes: the hour, twice the clock
skew, and the earlier 10 minutes.

**Not built.** A bound of 15 s for every project listing would end the promised lookups during a partition.

**Cost.** Invisible items occupy their shard 82 minutes longer.

**Test.** `TestStaleAccessListsNoVersionWhoseItemsArePruned`, and
`test/reproductions/wrong/stale_access_lists_pruned_items.py`.

**Regression test.** `testStaleAccessListsCurrentItems` in `test/regressions`.
