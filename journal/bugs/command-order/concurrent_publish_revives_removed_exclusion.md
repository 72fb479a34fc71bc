# A concurrent `publish --exclude` revives a removed pattern

**Found by** an independent test of the core (a model).

**How it showed.** `publish --remove-exclude raw` overlapped `publish --exclude '*.tmp'`. Both exited 0, `raw` was
excluded again, and the next `protect` exited 0 without it.

**Cause.** The client sends the collection's whole list, which an agent of 35c7da3 needs, and later agents took all of
it as additions.

**Fix.** The request marks the patterns that the client has only read. The agent drops those that a linearizable read
of the collection no longer has. Dropping all of them would serve excluded files if the agent's own list were stale.

**Tests.** `TestExclusionThatTheClientReadBeforeItsRemovalStaysRemoved`, and
`test/reproductions/loss/concurrent_publish_revives_removed_exclusion.py`.
