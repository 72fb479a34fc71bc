# Collections past an agent's 128th had no notifications

**Found by.** An independent test of size and load (a model).

**How it showed.** A new file in the 130th collection waited for the scheduled scan.

**Cause.** Each collection took one of its user's 128 inotify instances.

**Fix.** All collections share one instance, and each scan tries again to open it.

**Cost.** An overflow of the event queue makes all of the agent's collections scan.

**Test.** `TestCollectionsShareOneInotifyInstance`.
