# `--name '[!_]*.csv'` selects the files that it should exclude, and `**` omits files

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. `find` or `fetch` with `--name '[!_]*.csv'`, the negation of glob(7), or `--name
'runs/**/log'`, the example that docs/agent.md gives for `--exclude GLOB`.

**Expected.** `a.csv` and `b.csv`; both logs; or exit code 2.

**Got.** exit 0 with only `_draft.csv`; exit 0 without `runs/2/retry/log`. `publish --exclude '[!_]*.csv'` does
negate (one run). The manual calls both arguments GLOB, and defines no syntax for `--name`.

**Runs.** 2 of 2; 1 control passed.

**Cause.** inferred. internal/cli/researcher/list.go:224 uses Go's `path.Match`, in which `!` is a literal
and `**` equals `*`.

**Same mistake elsewhere.** the guide pipes `find --name` into `project add`, which would share the excluded files
(not run).

**Fix.** `--name` uses the library of `--exclude`. Braces thereby become alternatives, so a pattern also matches the
name that equals it.

**Test.** `TestNamePatternHasTheSyntaxOfAnExclusion`, which fails without the fix, and
`test/reproductions/wrong/negated_glob_selects_complement.py`.

**Regression test.** `testNamePatternsSelectExactly` in `test/regressions`.
