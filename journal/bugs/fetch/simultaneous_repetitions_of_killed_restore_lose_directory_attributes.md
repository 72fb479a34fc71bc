# Two simultaneous repetitions of a killed restore lose the attributes of directories

**Found by** a tester (a model). 359f116d has it too.

**Symptom.** Both fetches exit 0, and about 31 of 73 archived directories keep the mode and mtime of their unfinished state.

**Cause** (inferred). The first fetch that finishes a directory removes its marker, so the other sets the indexed attributes.

**Open.** No fix was tried. `test/knownissues/wrong` has the script.
