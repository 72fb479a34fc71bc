# A failed `init` or `site add-node` cannot be run again

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After a run that could not create its configuration directory, `init` refused its own disks and `site
add-node` its own name.

**Cause.** A failed `init` left the disks bound to a federation that never existed. `site add-node` enrolled another key
in each run.

**Fix.** A failed `init` removes the labels of its federation, and `site add-node` saves its key before the call. A
killed `init` still asks for its directories to be erased, since it cannot tell them from a working site's.

**Test.** `TestFailedSetupCommandsCanBeRepeated`.
