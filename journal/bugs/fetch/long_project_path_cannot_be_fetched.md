# A project accepted a long path that nobody could fetch

**Found by.** An independent test of size and load (a model).

**Symptom.** A file with a path of 8,190 bytes was added to a project. Every `fetch` of the project failed, and `cat`
and `project remove` refused the path.

**Cause.** The limit of a collection's paths was applied to COLLECTION/PATH.

**Fix.** The path of a command's target, and of a fetched entry, may be longer by a name and a slash. Stored paths keep
their limit.

**Test.** `TestSnapshots/longest`.
