# `protect PROJECT:` needs the original of a released copy of format 1

**Found by** the whole-system model, in `region-links` seed 2.

**Trigger.** plain use. A narrowing has saved a file apart from its duplicate in another region, so its copy has record
format 1, as do all copies of federation version 1. `unprotect` releases it, the published directory is absent, and the owner runs
`protect PROJECT:`.

**Expected.** exit code 0, as for any other file whose copy is fully redundant.

**Got.** exit code 5, "no longer exists at its origin". The release was cancelled, so nothing was lost.

**Cause.** The cancellation is a degraded pin. The listing then offered the file for an upload, which for a blob is only a link.

**Fix.** A fully redundant copy of format 1 with a degraded pin stays durable in that listing, so the agent pins it as current.

**Test.** `TestRegions//a_project_cancels_the_release_of_a_separated_duplicate_without_its_original`.
