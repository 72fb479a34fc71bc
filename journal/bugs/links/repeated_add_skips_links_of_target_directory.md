# `project add --links content` did not follow the links in an unchanged target directory

**Found by** an independent test of the clients (a model).

**How it showed.** With `latest -> run` and `run/table -> ../objects/table`, the object was rewritten and `latest` added
again. The command exited 0, and the project kept the old object.

**Cause.** The links of a target directory were listed only if the request had changed an item in it, which was also what
ended cycles.

**Fix.** Every target directory is listed once per request, and no link is checked twice unless it ceases to be a chain link.

**Test.** `TestSnapshots/unchanged-directory`.
