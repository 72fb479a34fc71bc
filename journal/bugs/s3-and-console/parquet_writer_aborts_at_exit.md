# The Parquet test's writer sometimes aborts at exit

**Found by** a run of CI on an overloaded machine. The bug is in the test.

**How it showed.** `datasets.py rewrite-partition`, which only writes local files, printed "terminate called without an
active exception" and ended with SIGABRT.

**Cause.** It matches [a known defect of PyArrow](https://github.com/apache/arrow/issues/36980). The table shared its
buffers with NumPy, so the worker thread that frees it needs the interpreter's lock, which is fatal during finalization.

**Fix.** The columns are lists, which Arrow copies. The values and the test's assertions are unchanged.

**Test.** A script with only that write, run eight at a time on three cores, aborted in 5 of 200 runs with NumPy columns
and in 0 of 600 with lists.
