# `disk replace --config` exits 4 while a running node is still replacing its sealing key

**Found by** `TestExchangedDisks`, which failed once at a load average of 380.

**How it showed.** "do not erase it yet: ... has a key share", although the gateway was running.

**Cause.** By reading: the command waited 12 s whatever its `--timeout`. A node checks its shares every 5 s, and then syncs each
secret on each disk. That run was not repeated.

**Fix.** With `--config` the command has itself resealed the stopped nodes, so it waits up to `--timeout` for the others.

**Cost.** With `--config` and a paused node, exit code 4 takes a minute instead of 12 s.

**Test.** `TestRemovalWithAConfigurationWaitsForASlowNode`.
