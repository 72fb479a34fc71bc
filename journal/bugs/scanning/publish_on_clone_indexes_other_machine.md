# On a cloned machine, commands exited 0 for the other machine's files

**Found by.** An independent test of the documented limits (a model).

**How it showed.** The clone's agent was refused, so its `publish` and `protect` reached the original's agent, and
omitted the clone's new file.

**Cause.** The client identified its agent by the public key, which both copies have.

**Fix.** A profile that enrolled the agent sends the boot ID, device and inode of the root, with `publish`, `protect`,
`project add` and `project update`. The agent refuses if both sides have that path on a local file system and the
identities differ. Comparing host names was rejected, since a login node rightly publishes a shared directory through
another node. Comparing inode and ctime was rejected, since a cloned disk has the same. `agent use` ends the check. A
clone of a running kernel has the same boot ID.

**Cost.** One `stat` at each side, and a lookup of each name for a project.

**Test.** `TestLinksAndDuplicates/cloned`.
