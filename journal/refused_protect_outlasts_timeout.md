# A refused `protect` runs for 136 s with `--timeout 60s`

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault; no replica mismatch is needed. One of five cores is down; `protect` of 300 KB.

**Expected.** exit code 4 with the reason, after about 60 s.

**Got.** exit code 4 after 136 s. With 15 s or 35 s it ends in time, but says only "no progress", although `status`
knows the reason.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** client/agent.go:64 starts the retry clock after the first attempt, and checks it only between
attempts of 45 s (internal/server/agent/protect/session.go:24). Repeated work resets the other clock (:117).
Inferred; 3 x 45 s matches.

**Same mistake elsewhere.** all callers of `repeatLongCall` (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Count only work beyond the earlier attempts'
maximum as progress, and stream the core's refusal to the client at once.

**Test.** `test/reproductions/hang/refused_protect_outlasts_timeout.py`, an expected failure.
