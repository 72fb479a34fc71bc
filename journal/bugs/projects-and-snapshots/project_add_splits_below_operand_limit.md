# `project add` split a list below its documented limit

**Found by.** An independent test of size and load (a model).

**Symptom.** With 6,001 operands of 200 bytes, a refused link gave "nothing was changed", while 5,243 files had been
shared.

**Cause.** The client also ended a request at 1 MiB of paths, and went on after a refusal.

**Fix.** It splits only at 8,192 operands, and refuses beforehand if those exceed 6 MiB, which a log entry holds twice.
It stops at the first refusal, and says how many operands have taken effect.

**Cost.** 8,192 operands whose paths average over 768 bytes must be given in several commands.

**Test.** `TestOperandsAreSplitOnlyByCount`, `TestRefusalEndsAListOfOperands`.

**Regression test.** `testLongAdditionIsAtomic` in `test/regressions`.
