# An agent overwrites the exclusions and the region of a restored backup

**Found by** an independent test of the runbooks (a model).

**Trigger.** rare fault. An early backup is restored, and the agent restarts. A later backup is then restored, as
runbook step 9 permits. It records `publish --exclude secret --region north`. The owner afterwards creates `secret`.

**Expected.** the options of the restored backup hold.

**Got.** `ls` lists `secret`, and the collection's region is `valley`. In one run `protect` saved the file and
`fetch` returned it; its fragments stayed in north, because the region's rule survives.

**Cause.** The agent took its own options as the later ones.

**Fix.** It registers the exclusions of both sides and the narrower region.

**Cost.** An exclusion that was removed after the backup returned: see `restore_revives_removed_exclusion.md`.

**Tests.** `TestMergedRegistrationIsAsStrictAsBoth`,
`test/reproductions/access/agent_reverts_options_of_later_backup.py`.
