# `site leave` completes below threshold + 2 holders, so two site losses destroy every copy

**Found by** an independent test of the core (a model).

**Trigger.** plain use, then the promised failure. 13 sites (threshold 5) save a file. Six leave; two more ask, and
correctly wait. One replacement joins. Two sites are destroyed.

**Expected.** the departures wait until 7 holders remain.

**Got.** the join reshares to 6 holders. Both `site leave` exit 0. After two losses, with a core majority, `fetch`
exits 4: "4 of 6 key holders answered, expected at least 5". No other share exists.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/state/access/keyepoch/policy.go:112 skips the margin whenever any site lacks a share,
while leaving sites are always excluded. durabilityservice/controller.go:168 then needs only margin 0. Inferred from
the code; `status` confirms the holders.

**Same mistake elsewhere.** a returning site or a missing share takes that branch too; expulsion.go needs only
margin 0 (neither run).

**Status: open.** No fix has been tried yet. Suggested: keep leaving holders in any epoch that would otherwise have
fewer than threshold + 2; require margin 2 in `completeLeaves`.

**Test.** `test/reproductions/loss/leave_completes_below_key_margin.py`, an expected failure.
