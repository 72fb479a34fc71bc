# Archive requests list whole directories without a bound

**Found by** a review of the code (a model).

**How it showed.** By reading: each GET or HEAD of an archive, also a guest's, listed the directory before it reserved memory.

**Cause.** The reservation covered only the body.

**Fix.** It precedes the listing.

**Cost.** The listing counts as a download, and a refusal can wait for one.

**Test.** `TestArchiveListsNothingWithoutReservedMemory`.
