# The load of the test suite

**Problem.** `make test` held 32 cores at a load average of several hundred, and a command with `--timeout 2s` sometimes did not get
through one round of requests ([one such failure](../bugs/fetch/timeout_hides_lost_copy.md)). About 40 tests on real processes have timeouts of up to 6 s.

| Cause | Change |
|---|---|
| Each node had its own session. With `kernel.sched_autogroup_enabled`, Linux divides the CPUs among sessions first, so each of about 500 nodes weighed as much as all tests, commands and compilers together | Nodes that end with their caller get a process group, and stay in its session |
| The slots admitted 25 federations of five sites. One test used 11 to 15 s of CPU time in 11 s, so they alone filled the machine | 19 are admitted |
| The tests of about 190 packages take no slots, and ran beside the first federations, which were starting all at once | They end first |
| Federations in virtual time never wait, and competed with those that have real timeouts | They run with `nice -n 10` |

`GOMAXPROCS=4` for the nodes was tried and not kept: that test used 11.4 and 13.9 s of CPU time with it, and 12.2 and 15.1 s without.

The first cause follows from the scheduler's rules. The changes were not measured one by one.

## Tests that depended on the machine

| Test | Dependence | Change |
|---|---|---|
| `TestFixturesKeepEveryKindOfState` | The fixtures of version 4 name the boot of their recording. After any other boot the agent rightly hashes recent files again, so the test always failed there | It replaces the boot, like the ctimes and inode numbers |
| `TestDivergedReplicas` | One context of 2 minutes spanned about ten waits of up to 2 minutes each. With 24 clusters on two busy cores, each of 12 long cases made progress throughout, and failed at its last call | That call has its own context |
| Five tests with a `--timeout` of 2 or 3 s | They required a message or an effect that precedes the timeout | They first repeated the command until then, which was weaker. [Their replacements](changed-tests.md) judge the first reply |
