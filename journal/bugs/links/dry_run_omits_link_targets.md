# `protect PATH --dry-run` omits the targets of links

**Found by** reading, while the command was added to the whole-system model.

**Trigger.** PATH, of a collection or a project, has a symbolic link to an unsaved file or directory outside it.

**Got.** The dry run listed only PATH, and the protect then saved more.

**Fix.** For a collection, the agent's inspection scans and names the targets with the function that a protect uses. For a project,
the client resolves the pinned links, as it does for other owners' files.

**Test.** `TestDryRunOfProtectListsTheTargetsOfLinks`, and the dry run's oracle in `TestUnattendedPlans`.
