# A restore overwrites the backup's confirmed rule with a wider one

**Found by** an independent test of the fix of [restore_skips_rule_of_equal_region](restore_skips_rule_of_equal_region.md) (a model).

**How it showed.** A backup had the rule north. After the restore of an older one, the owner repeated `publish --region
valley`. The first backup was then restored, and the next `protect` saved outside north.

**Cause.** That fix wrote each later rule whose region the collection had not recorded, also over a narrower one.

**Fix.** If the backup implies the rule and has one for the same path, the restore only records the region.

**Tests.** `TestRestoreKeepsARuleThatIsNarrowerThanThatOfAnotherHistory`,
`test/reproductions/placement/second_restore_overwrites_narrower_rule.py`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. The agent's record now repeats the rules. `TestSecondRestoreKeepsTheNarrowerRegionOfItsBackup` has this history.
