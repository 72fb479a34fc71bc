# A partitioned replica lists names after a revocation

**Found by** a review of the manual's limits (a model).

**How it showed.** A member's site was cut off, and the grant was revoked. 35 s later, `ls` at that site listed the
project's files.

**Cause.** Lookups use the local replica for up to an hour without a majority. Reads of content need one.

**Status: open.** A replica that is cut off cannot learn of the revocation. It would have to refuse every listing,
against their promise, or `revoke` would have to wait an hour for any absent site.

**Test.** `test/reproductions/access/partitioned_replica_lists_names_after_revocation.py`, an expected failure.
