# A running store can be declared lost while its site is away

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use with a wrong store name. `site away`, with all nodes running; then `node declare-lost store`.

**Expected.** a refusal, as when the site is up.

**Got.** exit code 0, and the store's group is rebuilt at another site during the window.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** an away site's store and administrator use other sites' cores
(internal/network/coreclient/connection.go:89). Its own core then marks the store down every 10 s
(internal/server/core/durabilityservice/controller.go:121), and maintenance.go:75 checks heartbeats only at the own
core. Inferred from the code.

**Same mistake elsewhere.** a store that is only unreadable, if another site's core serves the command (inferred).
See announced_absence_uses_up_store_grace.

**Status: open.** No fix has been tried yet. Suggested: deliver heartbeats to the own core also during a window;
require that the store stays down for several report intervals.

**Test.** `test/reproductions/other/running_store_declared_lost_while_away.py`, an expected failure.
