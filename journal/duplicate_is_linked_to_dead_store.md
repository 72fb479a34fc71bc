# A duplicate is linked to a stripe whose store has just failed

**Found by** a search for siblings of
[duplicate_is_linked_to_undetected_loss](duplicate_is_linked_to_undetected_loss.md) (a model).

**How it showed.** A store was killed while its core ran, and a `protect` of a duplicate exited 0 before the store was
marked down. After two site losses the file was unreadable.

**Cause.** A reuse asks the cores, but not the stores or their disks.

**Status: open.** The risk equals that of a store which fails just after the save. Closing it needs an acknowledgement
from each store of each reused stripe, and a way to refuse a link that the log permits. That was not tried.

**Test.** `test/reproductions/loss/duplicate_is_linked_to_dead_store.py`, an expected failure.
