# A confirmation by sites or `--without-agent` drops later narrowings

**Found by** a review of the code (a model).

**Symptom.** Repair ignored a narrowing that the restore had lost, even after the agent's return, until its next `protect`.

**Cause.** Only `restore confirm` and `protect` made the agent repeat its record.

**Fix.** The agent repeats it before its first scan of a confirmed collection in each epoch.

**Cost.** A few calls to a core for each collection with such a record. Until the agent returns, no running node has the rule, and the
state equals one without a narrowing. Suspending moves until then would leave the stripes of a destroyed agent without repair.

**Test.** `TestReturningAgentRepeatsTheNarrowingsOfAConfirmationWithoutIt`.
