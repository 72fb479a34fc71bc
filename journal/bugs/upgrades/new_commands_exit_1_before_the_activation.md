# `archive`, `usage` and `quota set` exit 1 before the activation

**Found by** the fault campaign with `-previous-fedstore`, seed 43201.

**Trigger.** One of those commands at an upgraded core, under federation version 3.

**Expected.** Exit code 4, as for every command that needs a later version.

**Got.** Exit code 1: "an archive needs federation version 4, and 3 is active".

**Cause.** The cores answered `Conflict`, because a client repeats `Unavailable` until its timeout. The test expected that code.

**Same mistake elsewhere.** The console's page of usage. No other check of the active version answers `Conflict`.

**Fix.** The cores answer `Unavailable`. Clients first call `RequireVersion`, as those of jobs do, and so still fail at once.

**Tests.** `TestUpgradedFederationHasArchivesAndUsageButNoQuota`.
