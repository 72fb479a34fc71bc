# `s3 credentials` and `console` accept a revoked gateway

**Found by** an independent test of the runbooks (a model).

**How it showed.** `s3 credentials` and `console` often took keys and a certificate from a gateway that had been
revoked.

**Cause.** The call raced with the background refresh of the profile's cached directory.

**Fix.** Those commands, `agent enroll` and `site add-node` first get the directory from a core. A renewal waits up to 4
s for it, and then continues without, since the cores may be waiting for their own renewals.

**Cost.** One round trip, and those commands need a reachable core.

**Test.** `TestIdleProfileRefusesARevokedGateway`.
