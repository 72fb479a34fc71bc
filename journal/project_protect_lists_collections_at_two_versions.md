# `protect PROJECT:` saves each collection from a different project version, and exits 0

**Found by** an independent test of suspected losses (a model).

**Trigger.** plain use. A project has two collections. While the first is uploaded, add one file of each collection,
and then remove another of each.

**Expected.** one whole version is saved, or exit 5, as for a change during one collection's listing.

**Got.** exit 0 and no message. The old version lacks a copy of `tables/removed`, and the later ones of
`images/added`.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/agent/protect.go:42 handles the collections in sequence, and `saveListedFiles`
(protect_listed.go:60) starts each listing at the current version. Inferred from the code.

**Same mistake elsewhere.** client/protect.go:111 calls each agent, and checks each foreign collection, without a
version (inferred).

**Status: open.** No fix has been tried yet. Suggested: pin one version in the client, and pass it in
`ProtectRequest` to every listing.

**Test.** `test/reproductions/loss/project_protect_lists_collections_at_two_versions.py`, an expected failure.
