# `find --name ''` and `--hash ''` match every file

**Found by** an independent test of the clients (a model).

**How it showed.** With an unset shell variable, `find` lists the whole collection, which a pipe into `project add`
would share.

**Cause.** An empty value stood for an absent flag.

**Fix.** An empty value is refused with exit code 2.

**Test.** `TestInvalidInputIsRefusedWithItsCause`.
