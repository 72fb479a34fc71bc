# A protect counted a voter that had just been destroyed

**Found by.** An independent test of the core (a model).

**Symptom.** One of five sites was destroyed, and a `protect` that began afterwards exited 0. Two further losses left no
majority.

**Cause.** A core counted as online for 5 s after its last heartbeat.

**Fix.** A save counts a site, as a voter and as a key holder, only if its core has been heard since the request
arrived. Waiting for heartbeats would add up to a second to each commit, so the core also asks the others. Requiring two
more voters to have applied the commit was rejected, since a voter on a slow link would then delay every save. A gateway
that fails without its core is the subject of [another entry](commit_counts_silent_key_holder.md).

**Cost.** One more round trip for each commit of a stripe, a batch of links or a snapshot.

**Test.** `TestProtectDoesNotCountAVoterThatHasJustFailed`.
