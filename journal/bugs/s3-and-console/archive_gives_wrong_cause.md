# Download all blames a change that did not happen

**Found by** an independent test of the console (a model).

**How it showed.** With lost archived files it said that files "changed while they were read". With an edited, unsaved original it reported a change of the project.
A snapshot's archive had the name of the current one.

**Cause.** The first listing took a lost archived file for readable and the second did not. The console took every other version for one of the project.

**Fix.** Both take it for unreadable, so the other files are offered. The console compares the project's version before it blames that. The other files of a
project with an edited original are offered only after the next scan. A snapshot's file name has its ID.

**Test.** `TestArchiveNamesTheTrueCauseOfItsFailure`, and the expected failure `TestArchiveOffersTheOtherFilesBesideAnUnscannedEdit`.
