# Late deletions and transfers end later guests, and late removals reach later projects

**Found by** the enumeration of all pairs of commands, and an independent test of the console.

**How it showed.** A stale removal emptied a project that had been deleted and created again. By reading: a late `project delete`,
deletion of a tag or transfer ended a later guest, and a late transfer covered a directory that was published later.

**Cause.** Conflicts were listed by hand. A guest marked its tagged name, which no deletion checked.

**Fix.** Each of those pairs is ordered. A table in the tests needs a fence or a reason for every pair. It checks the fences
against the keys; the reasons are reviewed by hand.

**Tests.** `TestEveryPairOfCommandsOnANameIsFencedOrHasAReason`. `delayed_group_deletion_ends_later_grants.py` is a case of [the
late deletion](delayed_project_deletion_deletes_later_tag.md).
