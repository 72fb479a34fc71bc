# `status` hides an unreleased restore, which blocks every deletion

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After a restore that preserved no fragment, neither `status` nor `core restore` named `stripe approve-release`, and
released copies were never deleted.

**Cause.** The line needed a preserved fragment, but version 5 keeps every earlier stripe until the release.

**Fix.** `status` prints the line until the release, and `core restore` lists the step. It costs nothing.

**Test.** `TestStatusNamesAnUnreleasedRestoreWithoutPreservedFragments`.
