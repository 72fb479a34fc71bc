# `project update` dropped a link's target without naming the link

**Found by.** An independent test of the clients (a model).

**Symptom.** The target of an unchanged link was deleted, or created outside the project. The update exited 0 in
silence.

**Cause.** Without `--links content`, an update resolved only new and changed links.

**Fix.** It resolves all links of the collections that it had scanned. An unchanged link gets a warning, not a refusal:
the project does not record whether it was pinned with `--links keep`.

**Cost.** The agent resolves every link of the project at each update.

**Test.** `testLinks` in test/mirror.
