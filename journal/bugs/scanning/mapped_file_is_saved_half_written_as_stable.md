# A mapped file is saved between two writes as stable

**Found by** an independent test (a model).

**How it showed.** A program overwrote the halves of a mapped file 3 s apart. `protect` exited 0 at once with halves of two versions.

**Cause.** The 5 s without a change were measured from the ctime, which a write to a dirty mapped page does not set.

**Fix.** They are measured from the agent's own writeback, after which every write sets the ctime. The open files of a chunk are written
back together, so their periods overlap. The agent remembers that time for 4,096 files, by their attributes.

**Not chosen.** Waiting only if `cachestat` shows dirty pages. The kernel may have cleaned them a moment ago.

**Cost.** The first protect that meets a version of an idle open file waits 5 s, however old the file is, and so does the first after a
restart of the agent.

**Not covered.** A mapping on tmpfs, which has no writeback ([fixed later](mapped_file_on_tmpfs_is_saved_half_written.md)), and one of a file for which the agent gets no lease.

**Tests.** `TestMappedFileWithAnOldCtimeIsNotQuiet`, `TestIdleOpenFilesShareOneQuietPeriod`. Script:
`mapped_file_is_saved_half_written_as_stable.py`.
