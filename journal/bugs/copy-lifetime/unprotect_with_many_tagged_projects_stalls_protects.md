# An unprotect stalls protects if many projects have tags

**Found by** an independent test (a model).

**Symptom.** With 1,200 tagged projects in one collection, an `unprotect` of 16,384 other files made the protect of another user
exit 4.

**Cause.** `Apply` made one lookup for each copy and each project with a hold in the collection.

**Fix.** `HoldFinder` remembers the next hold of each project, so a batch takes one seek for each project and for each hold that
it passes. Releases, deletions, sweeps, listings and the report of a prune use it. An index by version would have needed a
migration, and would not help under version 4.

**Cost and limits.** No format changes. A release whose copies alternate with the holds of many projects still reads those holds.

**Tests.** `TestReleaseDoesNotReadEveryProjectForEachCopy`, `TestHoldFinderAgreesWithLookupsInAnyOrder`,
`unprotect_with_many_tagged_projects_stalls_protects.py`.
