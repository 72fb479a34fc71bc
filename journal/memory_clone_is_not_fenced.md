# A clone of a running store is not fenced

**Found by** a review of the manual's limits (a model).

**How it showed.** By reading only. An unfenced clone on 35c7da3 left 6 to 15 of 20 files restorable, because
acknowledged groups were split between the copies.

**Cause.** An instance's ID is in its memory, so the clone of a running virtual machine has the holder's ID and epoch.
Clones with one host name and machine ID that never run together look like old images of one node, and are reconciled as
such.

**Status: open.** A counter that advances with each claim would expose the second process. That changes the protocol,
and was not tried.

**Test.** None is possible with processes on one machine: the trigger is a copy of a running process with its memory.
