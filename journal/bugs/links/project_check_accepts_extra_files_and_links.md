# `project check` accepts extra files, and a link in place of a file

**Found by** an independent test of the clients (a model).

**How it showed.** It exited 0 in both cases.

**Cause.** It followed symbolic links, and looked only at the manifest's paths.

**Fix.** A link in place of a file or of one of its directories is an error. So is any other file in the directories
of the project's collections, such as one left from an earlier version, unless `--allow-extra` is given. Files
beside those directories are ignored, so that a saved manifest can stay there. That costs a second listing, and
memory for its paths.

**Test.** `TestSharing/lists`.
