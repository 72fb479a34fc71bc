# A disabled user still scans the agent's machine with `publish --dry-run`

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. After `user disable`, the user runs `publish DIR --dry-run --exclude GLOB` through the
running agent, on an unpublished directory that was created afterwards.

**Expected.** exit 3. docs/metadata.md, Roles, says that disabled users have no access, and the operator's guide
that the command stops the user's agents.

**Got.** exit 0, with the count and size of the files that the patterns select, anywhere under `publish_roots`. No
content is returned.

**Runs.** 3 of 3; 2 controls passed.

**Cause.** The agent checked only its cached directory, which lacks the disabled flag, and a dry run never called a
core. The error for an absent directory also came before any call.

**Fix.** `publish`, `protect` and `compact` begin with a linearizable call as the owner. The gateway also refuses S3
keys and console links to a disabled user. Without a majority it still issues them, since a core authorizes each
use.

**Cost.** One round trip to a majority, which `publish --dry-run` now needs too.

**Test.** `TestDisabledOwnerLearnsNothingOfTheFileSystem`, `TestDisabledUserGetsNeitherKeysNorALink`, and
`test/reproductions/access/disabled_user_scans_through_agent.py`.
