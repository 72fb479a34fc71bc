# `--name` in a legacy encoding selects other names of the same length (regression of 7e41081)

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** plain use. Names are in CP1251 (or any encoding that is not valid UTF-8), and `find` or `fetch` gets
`--name 'отчет/*.csv'` in that encoding.

**Expected.** only `отчет/1.csv`, or exit code 2 as for `--exclude`.

**Got.** exit code 0, with `опыты/1.csv` too.

**Runs.** 2 of 2; the control (UTF-8) and cbb6760 passed.

**Cause.** inferred. internal/cli/researcher/list.go now uses doublestar, which compares runes, and decodes
every invalid byte to U+FFFD. `path.Match` compared literal bytes.

**Same mistake elsewhere.** the guide pipes `find --name` into `project add`, which would share the other files (not
run).

**Fix.** Each invalid byte of the pattern and of the name is mapped to its own private-use code point before
matching.

**Test.** `TestNamePatternDistinguishesInvalidBytes`, which fails without the fix, and
`test/reproductions/wrong/name_pattern_matches_other_invalid_bytes.py`.

**Regression test.** `testNamePatternsSelectExactly` in `test/regressions`.
