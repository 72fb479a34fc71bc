# The console omits the warnings and causes that `status` prints

**Found by** an independent test of the console (a model).

**How it showed.** With no target for repair, and with the fragment disks of three sites wiped, the page gave no
cause and no critical warning.

**Cause.** The page had its own, shorter rendering of the same reply.

**Fix.** Both use package `statustext`. The page also shows diverged replicas, unconfirmed stripes and pending
upgrades, and takes the states of sites from that reply.

**Test.** `TestOperationsHaveTheWarningsAndCausesOfStatus`.
