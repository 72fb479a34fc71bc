# `publish` with revoked credentials waits instead of being refused

**Found by** the table test of every way of ending access, when it was written.

**How it showed.** After `user revoke-credentials`, `publish` had not ended after 30 s.

**Cause.** The user's agent is revoked too and cannot connect, and the client ignored the core's refusal that
precedes each call to an agent.

**Fix.** The client returns that refusal.

**Test.** `TestEveryEndOfAccessHoldsAtEveryInterface/revoke-credentials`.
