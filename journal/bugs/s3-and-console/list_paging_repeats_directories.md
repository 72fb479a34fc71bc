# Paging `client.List` with `StartAfter` loops for ever at a directory

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. A collection has `run/output`, `run.log` and `summary`. A Go program lists its root in pages
of two, with `StartAfter` set to the last entry's path.

**Expected.** `run`, `run.log`, `summary`: "in byte order of their paths", and "StartAfter omits the entries up to
and including this path".

**Got.** `run.log`, `run` on every page; `summary` never arrives.

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/server/core/catalog/page.go:73,143 positions a directory at `run/`, but
client/lookup.go:115 yields it as `run` and passes `StartAfter` unchanged. Inferred from the code. The console and
S3 compensate with the internal `web.GetSortKey`.

**Same mistake elsewhere.** `ls` without `-r` uses the same order.

**Fix.** `List` sorts a directory's children into the byte order of their paths. It holds back at most 1,024
entries, and beyond that asks the core whether the one directory that could precede them exists. That works with
cores of every release. S3 and the console need the old order, and ask for it with `KeyOrder`. Documenting the old
order was rejected, because the promise is byte order; sorting at the core would cost a seek for each dot in each
name.

**Test.** `TestChildrenAreListedInPathOrderFromAnyStart`, which fails without the fix, and
`test/reproductions/wrong/list_paging_repeats_directories.py`.

**Regression test.** `testPagesListDirectoryOnce` in `test/regressions`.
