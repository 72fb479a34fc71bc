# `project tag`, `project freeze` and `protect PROJECT:` exit 0 with withheld items

**How it showed.** All three succeeded, although the withheld items got no copy and no hold. A later confirmation would have shared a version that nothing keeps.

**Cause.** A withheld item is listed as a withdrawn one, and those need neither.

**Fix.** `inspectVersion` names each withheld item and refuses, also with `--allow-unprotected`. The client's protect saves the other files, names the withheld ones
within its target, and exits 3. A client of 6960906 does not make that check.

**Test.** `TestVersionWithAWithheldItemIsNeitherTaggedNorFrozen`.
