# After a tag's deletion, a lookup briefly shows no `delete_after`

**Found by** an independent test of the core (a model), with [lookup_misses_own_hold](lookup_misses_own_hold.md).

**How it shows.** The link between the owner's site and the leader of `durability` stalls. `project tag --delete` exits 0
after 10 s, and `stat` shows no `delete_after` for a released copy that only the tag held. It shows one seconds later. The
copy's retention period starts only then.

**Cause.** The deletion commits in `access`. That core cannot commit the end of the holds, and leaves it to the background.
A withdrawal ends its holds in the same way.

**Attempts.**

| Built | Result |
|---|---|
| Confirm `durability` before the deletion, so that the caller fails over | The confirmation succeeded without that link, and the script stayed BROKEN |
| Fail over if the holds have not ended and the replica is over 5 s stale | The command did not fail over, and the script stayed BROKEN |

A failure whenever the holds have not ended was not built: in a large project they take longer than any one call, so the command
would exit 4 for a tag that is deleted.

**No defect.** The hold still exists, so the copy is not due and the answer is true.

**Test.** `TestLookupShowsADeletionTimeExactlyOnceTheHoldsOfADeletedTagHaveEnded`.
