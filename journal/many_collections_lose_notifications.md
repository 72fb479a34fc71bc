# Collections past an agent's 128th get no change notifications

**Found by** an independent test of size and load (a model).

**Trigger.** plain use. One agent publishes 130 collections of one directory each, with Linux's default of 128
inotify instances per user. Create a file in the last.

**Expected.** it is indexed in 2 to 3 s. The stated limit is 131,072 directories.

**Got.** it is absent after 30 s, and waits for the scheduled scan (10 minutes). `publish` and `status` say nothing;
only the agent's log has "notifications are unavailable". No data is at risk.

**Runs.** 2 of 2, and once with 4,097 collections and 1,024 instances; 1 control passed.

**Probable cause.** internal/server/agent/monitor.go (`setCollection`) opens one inotify instance per collection
(internal/server/agent/dataset/watcher_linux.go:37). Confirmed: the warnings begin at the 129th collection.

**Same mistake elsewhere.** the agent thereby uses up the instances of all its user's other programs, and never
retries a failed watcher.

**Status: open.** No fix has been tried yet. Suggested: share one instance per agent, and warn in `publish` if there
is none.

**Test.** `test/reproductions/other/many_collections_lose_notifications.py`, an expected failure.
