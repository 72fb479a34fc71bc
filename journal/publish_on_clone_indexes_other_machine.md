# On a cloned machine, `publish` and `protect` exit 0 for the other machine's files

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. Clone an agent's machine, with another host name. The clone's agent is refused. On the
clone, create a file, `publish`, `protect`.

**Expected.** the file is saved, or an error.

**Got.** "Published survey" and "Saved 1 new file", both exit 0. The clone's file is neither indexed nor saved. Only
the agent's log says that it is refused.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** client/publish.go:71 identifies the agent by its public key, which both copies have. Inferred.

**Same mistake elsewhere.** client/protect.go:185 sends no identity.

**Status: open.** No fix has been tried yet. Suggested: possible. Send the caller's host name and machine ID, and
refuse a caller whose host is that of a refused copy. Alternatively send the directory's inode and ctime for
comparison.

**Test.** `test/reproductions/loss/publish_on_clone_indexes_other_machine.py`, an expected failure.
