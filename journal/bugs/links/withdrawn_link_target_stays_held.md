# A withdrawn link's target stays held for some seconds

**Found by** an independent test of the clients (a model).

**How it showed.** Right after `project remove` of a link in a frozen project, `unprotect` of its target exited 3.

**Cause.** The removal ended the holds only within the paths that it named, and left the others to the background.

**Fix.** If targets may have left with links, it examines all holds.

**Tests.** `TestSnapshots/relinked-named`, and `test/reproductions/other/withdrawn_link_target_stays_held.py`.
