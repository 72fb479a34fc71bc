# Detached and scheduled protects

**Problem.** A real protect takes days, and ended with its client.

**Where a job lives.** In the `durability` group, and nowhere on the agent. With records in the agent's state, an old image
would revive a cancelled job, and a dead agent could show nothing. Progress is logged every 5 s, which also serves as the heartbeat.

**Who creates it.** The owner, at a core. Creation by the agent was simpler, but `--update-project` would then let an agent's
credential share new files in any project of its owner. The record keeps the creator's credential, whose revocation fences the job.

**Cancellation.** Each attempt is one command whose read index is its first log entry. A cancellation marks a key that all of the
attempt's ordered calls check, so it needed no rule in `Apply` for stages or pins.

**Releases.** The list of releases is bounded and omits an unprotect that found no copy, so jobs have their own exclusions.
Three ways to leave a path out were considered:

| In the next snapshot | Objection |
|---|---|
| Changes are missing, as for a running protect | Every later snapshot is incomplete, so keep rules count none |
| The old entries carry over | A deleted parent leaves entries without a directory |
| The path is absent (chosen) | After `--undo` it returns only with the next run |

**Several collections.** One log entry creates a record for each, with one ID, and the client merges their states. So fences,
exclusions and attempts stay per collection. The files of other owners are checked by `job wait`, with the user's credentials:
an agent's check would have needed their regions and links, and could never repair them.

**Managers.** A check of the current role would let a later grant revive a schedule whose end no agent had logged yet. So a grant
stores the log index since which it has had its role, and a job accepts no later one.

**A wrong guess.** Bounding the stripe by the rate was expected to bound the repeated upload. The test repeated everything: a
large file's unit is 64 MiB, and two lanes shared the limit, so neither stripe had committed. A limited job now has one lane.

## Files that keep changing

Keeping every recent small file in memory would cost all protects. So a protect first fails to read a file, repeats its stage
instead of committing, and then reads that file once under a read lease. The agent remembers such paths. A file with its indexed
size and mtime is never captured, since that would save damage silently.

Without a lease (network file systems, another user's file, a writer that keeps it open) the next stage reads the file once, and
marks it unstable. That is the last resort of each protect, since a file that has become quiet should be saved as stable.

| Question | Rejected | Chosen |
|---|---|---|
| The exit code | A warning with 0 would call torn bytes saved, and weaken a promise | 5, from `protect` and from a restore, which writes the file |
| Earlier clients | They would ignore a new flag | The entry also has a failure, so every reader that does not know the flag refuses it |
| Keep rules | Counting the snapshot as incomplete is not enough: one file that is always unstable makes all equal | The entry names the last snapshot with a stable version, and a kept snapshot keeps those |
| Reads without a snapshot | The index has the captured hash, so `--source durable` would return it unmarked | The copy has the mark too |

## Large files

Background rounds hand files above 128 MiB to the verifier, which holds no lock. A command ends its scan, hashes files above 2 GiB
without the lock, and scans again. Scanning only those paths again would be cheaper, but would miss a rename during the hash.
