# A learner waited for a source that had been killed

**Symptom.** After the loss of a voter, learners' shards lagged for 2 to 3 s, and their sites forwarded lookups to the leaders. The answers were right, but
took a round trip, which [decided the main job's lookup p99](../../decisions/tuning-runtime.md#the-pacing-of-garbage-collections-and-the-lookup-p99) in half of the runs. 6960906 does the same.

**Cause.** A learner left its source only at a ping after 1.25 s of silence. A closed connection shortened only the election timeout.

**Fix.** The closed connection also replaces the source. A source that falls silent still takes 2 to 3 s.

**Test.** `TestLearnersDoNotLagWhenTheirSourcesAreKilled`.
