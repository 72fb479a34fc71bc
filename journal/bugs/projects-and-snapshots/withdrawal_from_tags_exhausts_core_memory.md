# A withdrawal from many tags exhausts the memory of a core

**Found by** an independent test (a model).

**Symptom.** The removal of 65,536 files from a project with 365 tags took more than 2.5 GB.

**Cause.** The visibility of each tag had its own maps of all stages, removals and withdrawals, and the upkeep of holds needs all
tags at once.

**Fix.** One `ItemHistory` for each project records them with their versions, and a visibility filters it. The loops over tags
and paths report progress and end with their caller.

**Cost and limits.** A read of an old tag loads the whole history of its project. The targets of removed links are stored once,
with one bit in each tag, but still computed for each tag.

**Tests.** `TestViewsOfAProjectShareItsWithdrawals`, `withdrawal_from_tags_exhausts_core_memory.py`.
