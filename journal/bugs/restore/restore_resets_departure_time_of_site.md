# A restore dates every departure anew

**Found by** an independent test (a model).

**How it showed.** After a restore, `audit --since` exited 4 for every time before it if any site had ever left.

**Cause.** The restore began the state of every site again, for the grace periods. An audit takes that time for the departure.

**Fix.** A lost site keeps its time, or the latest that a survivor has. If a later survivor shows it as a member, it gets the time of
the restore.

**Test.** `TestRestoreKeepsTheDepartureTimeOfASiteThatHasNotReturned`. The script is `restore_resets_departure_time_of_site.py`.
