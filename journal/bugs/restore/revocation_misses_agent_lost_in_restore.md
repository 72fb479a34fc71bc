# `user revoke-credentials` misses an agent that a restore has lost

**Found by** reading, as a sibling of [restore_shares_excluded_file](restore_shares_excluded_file.md) (a model).

**How it showed.** An agent was enrolled after the backup, and no replica survived. Its user's credentials were revoked,
and the user enrolled an agent of the same name. The earlier agent then published for that user, and locked the new
one out.

**Cause.** The revocation covers the agents that the state knows. An unknown agent has no access, until any user enrols
its name; that enrolment revoked nothing, since the name looked unused.

**Fix.** Under version 3, each enrolment of an agent after a restore revokes the earlier credentials of its name.

**Cost.** Each such enrolment adds a revocation of about 25 bytes to the directory.

**Tests.** `TestEnrolmentRevokesAnAgentThatARestoreHasLost`,
`test/reproductions/access/revocation_misses_agent_lost_in_restore.py`.
