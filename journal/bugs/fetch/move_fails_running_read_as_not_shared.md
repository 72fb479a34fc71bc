# `publish --move` fails a running read as not shared

**Found by** an independent test (a model): `move_fails_running_read_as_not_shared`. `cat` exited 3 in mid-file, although the new agent served it. With the former agent stopped, a fetch waited for its timeout.

**Cause.** A refreshed listing replaced a file's entry, but not its collection, which names the agent.

**Fix.** A refresh takes the collection, and a new agent makes the origin untried. An open version remembers it for its next reads. A job also refreshes in every eighth pass with an unavailable agent.

**Cost.** One lookup about every 6 s for each job that waits for an agent.

**Test.** `TestTransfersFollowACollectionToAnotherAgent`.
