# A project's protect that stalled in one collection left the others' copies released

**Found by** reading `protect PROJECT:` (a model).

**How it showed.** A file of the second collection was released, and the first had a new file that could not be uploaded
during an outage. `protect PROJECT:` timed out, and the released copy stayed due for deletion.

**Cause.** The agent cancelled a collection's remaining releases after its uploads, with a context that a timeout had
ended, and never reached the later collections.

**Fix.** The agent pins the released copies of all collections first, in the listing that marks their paths. That reads
no original and needs no loss tolerance, because the pins are degraded: the copies are linked or uploaded afterwards.

**Cost.** A protect that is refused for its region has cancelled the releases too.

**Test.** The last step of `TestSavedFilesSurviveTwoLossesBesidesAStoreThatFailedBeforeTheExit`.
