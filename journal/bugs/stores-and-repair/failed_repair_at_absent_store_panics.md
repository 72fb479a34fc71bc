# The repair scheduler panicked after a failed repair at a store that had left

**Found by.** The durability simulation.

**Symptom.** A nil dereference in `recordStoreFailure`.

**Cause.** The history of attempts names targets that the site table may no longer have.

**Fix.** A failure at such a store is not counted.

**Test.** `TestSchedulesOnLossyLog`, seed 8.
