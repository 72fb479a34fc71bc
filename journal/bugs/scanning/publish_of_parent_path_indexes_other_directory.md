# `publish ..` indexed another directory than `..`

**Found by.** An independent test of the clients (a model).

**How it showed.** In a working directory that was entered through a symbolic link, `publish ..` indexed the link's
parent.

**Cause.** `filepath.Abs` joins the logical `$PWD` and removes `..` lexically.

**Fix.** `absolutepath.ResolvePath` resolves the links up to the last `..`. `--exclude`, the path flags of the set-up
commands, `disk add` and the syncs of a fetch's output directory use it too.

**Cost.** None.

**Test.** `TestParentOfALinkedWorkingDirectoryIsThePhysicalOne`.
