# A disabled user still scans the agent's machine with `publish --dry-run`

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. After `user disable`, the user runs `publish DIR --dry-run --exclude GLOB` through the
running agent, on an unpublished directory that was created afterwards.

**Expected.** exit 3. docs/metadata.md, Roles, says that disabled users have no access, and the operator's guide
that the command stops the user's agents.

**Got.** exit 0, with the count and size of the files that the patterns select, anywhere under `publish_roots`. No
content is returned.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** `requireOwner` (internal/server/agent/agent.go:219) checks only the cached directory, which
lacks the disabled flag, and a dry run skips `RegisterCollection` (internal/server/agent/publish.go:123). Confirmed
by reading.

**Same mistake elsewhere.** `s3 credentials` and `console` also exit 0 for a disabled user (seen once); I did not
use those keys.

**Status: open.** No fix has been tried yet. Suggested: have a core confirm the owner before a dry run, and before
the gateway issues keys or links.

**Test.** `test/reproductions/access/disabled_user_scans_through_agent.py`, an expected failure.
