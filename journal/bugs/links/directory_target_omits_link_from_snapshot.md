# A target directory's link that was pinned from a snapshot lost its content

**Found by** an independent test of recent fixes (a model).

**How it showed.** As in `complete_directory_target_omits_its_links`, but the first link was added with `--snapshot`.

**Cause.** An addition of current files skipped every link from a snapshot.

**Fix.** Within a target directory, it follows one that the project has only as a chain link, if its text is current. The files that came
from the snapshot keep their versions.

**Test.** `TestSnapshots/snapshot-chain`.
