# `publish` alternates between two cores that refuse it

**Found by** `TestDivergence/majority`, once, on a machine with a load average of 500. The cause was found by reading.

**Symptom.** At a site whose core and whose next core both differed from most voters, `publish` made no progress for a minute, although four cores answered.

**Cause.** The publisher opens a new stream after each failure. A core is avoided for 1 s, and the delay between two streams grows to 0.5 to 1 s, so no stream
came late enough in a series to skip both.

**Fix.** A stream skips the cores that have failed its predecessors before a reply, until all have been tried.

**Cost.** After one such failure, the next stream goes to another core even if its own has recovered meanwhile.

**Test.** `TestSlowlyRepeatedClientStreamReachesEveryCore`.
