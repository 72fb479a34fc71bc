# Tests limit the work of one log entry

**Problem.** Batches were bounded by paths or bytes of the command, while `Apply` worked for each version or project. One user's
command then stalled every core. Times are too noisy to assert.

**Options.** A limit in production would have to reject a committed command that the manual permits, or stop the core. A limit in
tests costs nothing, but sees only the sizes that tests reach.

**Decision.** Proposers split by work. `kvtest.LimitWork` counts the keys and bytes that an entry reads and writes, and fails the test
above 131,072 keys or 32 MiB. It wraps every machine of `consensustest.StartSingleNode`, and the drivers of `durability`, `index` and
`sharing`. Tests on real processes are not metered.
