# Tests of upgrades and divergence

**Problem.** Nothing ran two binaries in one federation, and nothing showed what stores do when replicas
differ. `test/upgrade` does both on real processes. It was written from the design and the command line,
apart from the implementation.

## The tests

| Test | Scenario |
|---|---|
| `TestRollingUpgrade` | 14 sites start on 35c7da3 and save data. They are killed and restarted on this tree one at a time, under the main job and the index load. A voter is declared lost, and another goes back to 35c7da3 just before the last site is upgraded. After activation the lost site returns on 35c7da3, and then on this tree. The Go source tree is then saved, the promised failure applied, and everything restored |
| `TestActivationWaitsForEveryServerAndExcludesReleasedCores` | Six sites. A store, a gateway and a core in turn are the only node on 35c7da3. After activation that core refuses its disks, and a site whose grace period expired returns only on this tree |
| `TestDivergence` | Seven voters and a learner. A build with an extra rejection rule in `commitStripe` runs at a follower, at the leader, at three voters and at four. Then every core and store restarts, a disk is wiped, and the runbook is followed |

Each main job publishes a new collection, grants, protects, lists, fetches from the origin and from
fragments, revokes, and must then be denied. Owner and reader alternate between the two clients, and half
of the agents stay on 35c7da3. A command may be repeated once, after exit code 4. The index load may have
no error at all; its timeout is the command line's 60 s. It uses this tree's client only.

The traffic pauses twice before activation, because digests are comparable only at one log index.

## Figures

The machine had 32 cores and other work, with load averages of 12 to 135. The run on 2 cores used
`taskset` on the same machine.

| | 32 cores, 5 runs | 2 cores, 1 run |
|---|---|---|
| Main jobs during the upgrade | 175 to 258 | 45 |
| Their commands; retries | 1,750 to 2,580; 0 | 450; 0 |
| Lookups/s and changes/s; errors | 1,600 and 800; 0 | 100 and 50; 0 |
| From the last restart until every site shows version 2 | 3.8 to 5.0 s | 5.8 s |
| From the start of the diverging `protect` until every site shows the mismatch (limit 30 s) | 1.2 to 2.9 s | 2.4 to 2.7 s |
| Fragment files deleted during a mismatch | 0 | 0 |
| The package, in its final form (3 runs) | 139, 140 and 190 s | 646 s |

The Go source tree had 11,478 files and 128 MB. The run of 190 s shared its federation slots with a second
copy of the package.

The check for deletions can fail:

| Build | Fragment files deleted |
|---|---|
| Before the running hash; one, three and four faulty voters | 3, 12 and 21 of 72. With four, a `protect` also exited 0 |
| `test/planted/unagreed-deletion.patch`; one and four faulty voters | 15 and 36 of 108 |

## Faults found

1. **A refused `protect` left fragments that nothing could delete.** While several sites differed, only
   the commit was refused. Each command uploaded its stripe three times, and deletions were stopped. The
   reservation is now refused too.
2. **The first `status` at a returning site does not say to upgrade.** The 35c7da3 client asks its own
   35c7da3 core, which answers from its stale replica: exit code 0, "cannot reach a majority", every site
   `up`. That command updates the profile, so the next one fails with the instruction to upgrade, as
   `site resume` does at once. Both ends are the released binary, so this tree cannot change it. The test
   requires that the first answer is marked as not current.
3. **A refusal was slow to name its cause.** With the default timeout of 60 s, the refused `protect` ended
   after about 138 s: the client repeats the agent's 45 s attempt until two in a row have saved nothing.
   This was measured before the fix of fault 1, which does not change the client. With `--timeout 5s` or
   `15s` the message is only "no progress". `status` names the cause at once. Not fixed.
4. **`protect` can count too few files.** One command, during the restarts, exited 0 with `file_count` 0
   for three files. The likely cause is an attempt that committed and was killed before it reported, after
   which the next found nothing new. The field counts new files, so the test checks `durable` in a listing
   instead. Not fixed.

## Choices and wrong guesses

- **The rule rejects one file name, not every stripe.** An unconditional rule cannot tell a save that the
  mismatch refuses from one that the bug rejects. With a dormant rule the federation can also start on the
  faulty build.
- **Choosing the leader's side at the start did not work.** Leadership moved while cores restarted, and the
  case "the leader" ran with a faulty follower. Cores are now switched last, until the current leader is on
  the intended side.
- **The wait for deletions is calibrated.** Each case first releases a copy and times its deletion, and then
  watches for twice that, or 12 s, in each of three phases. Another copy is released during the mismatch:
  its files must stay, and must go after the runbook.
- **`make skew` skips `TestDivergence`.** It passed there, but one runbook took 255 s instead of about 10 s,
  close to the tests' timeout. The faulty build has no skew, and a release is due by the clock of the core
  that logged it.
