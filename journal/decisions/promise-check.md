# The promise check

The campaign and its checkers were written by a model that had not written the system, from the brief
and the docs. Runs used separate 8-core VMs, two federations at a time on each.

| Commit | Seeds | Passed | Failures |
|---|---|--:|---|
| `c156fb8` | 1001 to 1028 | 20 of 28 | Five cores that never restarted, one false refusal, two failed `add-site` |
| `5be879d` | 2001 to 2028 | 28 of 28 | |
| `d8d4806` | 3001 to 3084 | 82 of 84 | One `add-site`, one coverage minimum |
| `86681ad` | 44 from 4004 | 44 of 44 | |
| `14728d8` | 72 from 5004 | 69 of 72 | Two `add-site`, one grant unseen for 30 s |
| `de4e642` | 59 from 6002, and 12 of the earlier failures | 71 of 71 | |

The 66 summaries collected from the last row count 2,393 faults of 30 kinds, 43,458 verified reads,
16,499 grants, 8,695 revocations, 3,379 protects and 12,495 restores. The slowest grant took 12.7 s
to become visible.

With the consensus code of `14728d8`, 100,800 consensus schedules passed (1.0 million crashes, 309,000
rollbacks, 16.2 million acknowledged proposals, 15.8 million reads), as did 2,100 schedules of the
durable tier on that consensus and 7,000 on a lossy log.

## Violations

| Symptom | Cause | Fix |
|---|---|---|
| A core exits for good after one flipped bit. In seed 1011 it stayed down through the promised failure, and two files could not be read | violations-consensus.md | `c4a780d` |
| A granted read exits with code 3 | violations-platform.md | `d8d4806` |
| `disk replace` cannot be run again | violations-durability.md | `c156fb8` |
| A group never elects a leader (four causes) | violations-consensus.md | `94c7aa8`, `14728d8` |

## Faults of the harness

- **`add-site` failed** because the simulator asked lost administrators to approve, then only those
  whose cores happened to be running, and waited a minute for each. It now asks all of them in turn.
- **Seed 5084: a grant was unseen for 30.1 s.** The site reached no other site from 25 s to 57 s,
  although its slow-link fault had ended at 26 s. The proxy kept transmission times that it had fixed
  at the slow rate. `de4e642` releases them when the rate rises, with a test. This cause was inferred from the history and the code, and confirmed from the code by
  a second model; no checker, limit or seed changed.
- **`manifest-forks` assumed that a generation fixes the disk,** which a local rebuild does not. Its
  first replacement was found too weak by a second model, and the next was confirmed.

Seeds 32 and 39 failed once on a commit that was rebased away (`dd6eaa9`): one `add-site`, and one
refusal by a lost site. Their histories were not kept, so it is only believed that the causes were the
two above of those names. Both passed when they were run again, on `62e583c` and
once more with the second check's faults.

## The second check

A second model that had written none of the system listed the promises from the brief and the docs
before it read the checkers. docs/promises.md had all of them, but the campaign was weaker in seven ways:

| Gap | Now | Found |
|---|---|---|
| A fetch that succeeded and omitted a file passed | Omitted paths are reads of "absent" | Nothing |
| Grants were not tried after the promised failure | Every user tries every project | Nothing |
| Whole trees were fetched only with `--source auto` | All three sources | Nothing |
| `Stat`, which has its own connection and cache, was never called | **read-your-writes** checks it | Nothing |
| No file spanned stripes | 1,030 MiB in every fifth seed | Nothing |
| No fault aimed at the time between upload and commit | `delay-commit` | Nothing |
| A full disk was `EFBIG`, and never hit agents or gateways | `fill-site`, on a tmpfs | The agent panicked in its stat cache, in seeds 7010, 7012, 7026, 7038, 7043 and 7044 (violations-platform.md) |

### Why `collection-by-age` was missed

The first explanation, that no commit was slow enough, was wrong. With `delay-commit` the bug was still
missed by 4 of 4 seeds. The patch cleared `view.current`, and since `8aaa56b` a store decides from
`view.stripe`: it still applied and compiled, but deleted nothing. The corrected patch is caught by 4 of
4 seeds with `delay-commit`, and by 4 of 4 without, each with over 270 missing fragments.

### The two exemptions in the durability simulation

Undoing either change still failed its seed (44 and 1309). Both answered real limits of the product,
but **both had weakened the test**. Each product mutation below ran 600 schedules on the lossy log.
The unchanged product passed 10,000 under the stricter model.

| Mutation | With the exemptions | After `d73ba67` |
|---|---|---|
| A working disk is removed before its deletions are confirmed | Missed | Caught |
| A disk is removed with live fragments | Caught | Caught |
| A failed disk is rebuilt only after `disk replace` | Missed | Caught |
| A failed disk with no spare is never vacated | Missed | Missed: recovery always adds a spare |

- **Seed 44.** A failed disk was removed with a dead fragment on it, and its site got another group. The
  exemption covered every removed disk. A disk that never failed must now be empty when it is removed.
- **Seed 1309.** Repair waited for a deletion on a wiped disk, and recovery was given `disk replace`.
  That hid every stall that an administrator can end. Quarantine (`6d49c2a`) fixed the stall, but needed
  an exemption of its own. An exchange of groups has replaced both; see `placement.md`.

### Failures of the harness

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 3001 | 2 whole-tree fetches, minimum 3 | Reproduced on `d8d4806`: only 6 were attempted. They were 2% of the draws of closed-loop readers, which spent the run in timeouts. Three failed during partitions, and one rightly on a changed file | Their own clients; minimum 7 |
| 7033 | 8 local listings, minimum 10 | The same: 13 attempts | Their own clients; minimum 25; 50 s of faults instead of 40 |
| 8038 | 22 listings of copies, minimum 25 | 41 attempts. Overlapping faults stopped three voters and restarted two, so no majority answered for about 22 of the 50 s | Their own clients; minimum 75 |
| 7001 | `add-site` | The leaving site had issued the token, and was erased before the join | It no longer invites |
| 23 of 7001 to 7024 | A core panicked with full disks | The promise permits that exit. The file size limit had hidden it, by also failing the write to the log | One such panic is permitted for each `fill-site` |

Another model checked these changes. At its request the other minimums that depend on the
duration rose by a quarter too. The changes alter every seed's schedule, so the later passes of these
seeds are not replays.

### Campaigns of the second check

| Commit | Run | Result |
|---|---|---|
| Before `e6bb73b` | Seeds 7001 to 7024 | 1 of 24 passed: the core's permitted exit, two agent panics, one `add-site` |
| Before `045e5ac` | Seeds 7025 to 7048 | 19 of 24: four agent panics, one coverage minimum |
| `045e5ac`, before a rebase | Seeds 7049 to 7064, and 12 earlier failures | 28 of 28 |
| `c5be5ee` | Seeds 8001 to 8044 | 43 of 44: one coverage minimum |
| `c5be5ee` | 1,700 durability schedules from 20001 | All passed |
| `c5be5ee` | 18,000 consensus schedules from 200001 | 2 failed: 202147 and 203818 |

Schedule 203818 failed a check that ignored the term of a flushed state. Its author changed the check
(`01fc9fd`), and the reviewer confirmed in `loadState` that a restart adopts that term and index.
In 202147 the simulation emptied a disk while a change to three voters was in flight, which its own
precondition excludes (`b4e86e4`, reviewed). With three voters, one empty disk and one restart need `core recover`.

### The final check

The promises were listed again from the docs of `0e5429d`, which added three limits to docs/promises.md
and the check of `Stat`. That commit passed 56 of 56 new seeds (9001 to 9056), 100,800 consensus
schedules and 9,100 durability schedules, each run once. The campaign had 2,475 faults of 32 kinds, 40,595
verified reads, 14,821 grants, 8,062 revocations, 3,136 protects and 11,261 restores;
docs/fault-campaign.md has the counts by kind. `make planted` caught all 8 bugs on it.

Still open:

- The worst seed came close to several coverage minimums (9 whole-tree fetches against 7, 28 protects
  against 25). A schedule with long spells without a majority will sometimes miss one.
- The campaign's grace period is 24 h, so it never quarantines a disk. Only the simulation and one test do.
- The campaign reaches the stores' direct I/O only with the large file, and never with a power loss.

## Two racy tests, after the last check

Both changes are to tests alone.

- `TestProtectReplacesACopyLostBeyondTolerance` timed out on two cores, with no unreadable stripe. It
  wiped six disks one after another under running stores, and repair won the race. With 700 ms between
  the wipes the symptom appeared on 32 cores too, and the file did read back, so `status` was right. The
  stores are now paused during the wipes; the assertions are unchanged.
- `TestSmallReadAnnouncesItsKeyUnlessTheLatestSeedWasGranted` failed under the race detector. The fake
  answered the seed request instantly, sometimes before the reader had decided whether to announce.
  Its reply now waits for the first request to a store; the assertions are unchanged. A sleep in the
  fake deadlocked, because virtual time stands still while a goroutine waits for a mutex.

The first test still timed out once after that, with one of the three groups rebuilt. The likely cause is
that its changed file had one byte, so the owner could regenerate a group that lacked it. That file now
fills four fifths of the stripe. A second model accepted the first two changes.

A third model, which had written neither the test nor the product, reviewed that last change (`602879c`).
**The test is at least as strict, and can still fail.** No assertion, timeout or fault changed. The layout is
`2+2 x 8+1`, with rows of 1 MiB, so the 4 MiB of the changed file reach every group. Before, the owner could
regenerate the second data group, which could also have let the final read pass without a new copy. The
test passed 10 of 10 runs on five loaded cores, and failed at its final read, with exit code 4, under each
of two temporary mutations:

- The listing for `protect` ignores `IsCopyLost` (`catalog/join.go`).
- The commit keeps the extents of the lost copy (`durability/copies.go`).

## No panic on full disks

The campaign no longer permits a panic for each `fill-site` (violations-consensus.md). Seed 9104 fails
with the binary of `602879c`, on two panics of a core. Seeds 9101 to 9104 passed on `f18158b`, one run each.

## The third check

A model that had written none of the system or these tests listed the promises again and read the changes
from `602879c` to `7730bb4`. Every test that the docs name exists. docs/promises.md lacked five promises that
other pages make and tests cover: the confinement of a fetch's writes, admission, single-use invitations and
links, the refusal of a window, and `--retain-until`.

**One promise was false.** The refusal of `site leave` (`3abb28d`) applies only while five sites are not
retired, and `site declare-lost` retires a site. In a temporary test of the state machine with five sites, a
leave was refused after a loss by the grace period, and two were accepted once that loss was declared.

### Replaced tests

Each mutation was temporary, and each test ran once under it.

| Change | Verdict | Evidence |
|---|---|---|
| `280a5ff` splits the test of absences | Stricter | Rebuilding an unreachable site at once, or an absent one at once, fails the old test and one new test. Rebuilding an absent site after the grace period passes the old test and fails the new. The new tests also compare generations |
| `280a5ff`, background reads and interrupted writers | Stricter | A background read must succeed at least once; steps and assertions were only added |
| `3a2ff5d` replaces the stale-pledge check | It can fail | Without the pledge check in `ReserveGroup`, 12 writers succeed where 1 is expected. The test that had the old check has its earlier topology again, and keeps the paused scheduler |
| `3abb28d` gives two tests a sixth site | As strict | Their leaves need it. The refusal replaces the warning, and three more stopped sites remove the larger majority. Without the refusal, the unit test and the test on processes fail. Neither covers a declared loss |
| `f18158b`, the campaign's `crashes` | Stricter | From the diff: the permitted panic is gone, and an exit during `fill-site`, which was not examined, now needs its message. No fault, duration or random draw changed |
| `eae96a9` removes quarantine | Stricter on placement | The simulation loses an exemption, and the coverage counter of that exemption. No counter requires that it reaches an exchange; unit tests and one test on processes do |
| `50e2e2c` removes the test that `BatchReader` sees its own writes | As strict | That duty moved to `reserveRepairs`. Without it, `TestRepeatedProposalInOneBatchIsReservedOnce` fails |
| Repair budgets: `e5009ef`, `45f0e4d`, `208d188`, `757a761`, `df500b5` | No measure changed | `TestRepairTraffic` and the limits, workload and accounting of `bench repair` with real stores are untouched. The product's send credit rose from 100 to 200 ms and its charge per grant fell from 2 to 1 KiB; the unit test refers to both constants, so it follows them |
| `50e2e2c`, `bench repair --metadata-only` | As strict | The timed span and the final check are the same. It now uses the durability group's database, and disk IDs and capsules of real size. Only the untimed loader skips work. Earlier figures are not comparable |

### The run on `9f3c241`

That commit fixes the leave after a declared loss. Each seed ran once.

| Check | Seeds | Result |
|---|---|---|
| Campaign, with `-mount-tmpfs` | 10001 to 10056 | 56 passed: 2,458 faults of 32 kinds, 38,004 verified reads, 14,375 grants, 7,660 revocations, 2,932 protects, 10,757 restores. At worst a grant took 12.4 s, service 16.3 s and equal replicas 82.7 s |
| Durability on Raft, and on a lossy log | 2,100 and 14,000 from 20000001 | All passed |
| Consensus | 100,800 from 20000001 | **One failed: 20038456** |
| `make planted` | | 8 of 8 caught |

In that schedule the group never elects a leader again; it fails on `0e5429d` too. The voters are sites 2, 3
and 6. Leader 2 appends a joint set with incoming voter 5 at index 47, sends entries up to 53, and crashes with
49 synced. Sites 3 and 6 restart with 48 and 25. Site 5's answer sets site 2's log floor to 53, and site 2's sets
site 3's to 49, so no voter ends its recovery. Site 5 has the log, but with commit index 46 it is still a learner.

### The run on `0fdfc51`

That commit fixes the stall with `omitJointSets`. Another model that had written none of the system checked it.
Each seed ran once. The campaign's first invocation started no seed, because I had not created its `-work` directory.

| Check | Seeds | Result |
|---|---|---|
| Campaign, with `-mount-tmpfs` | 11001 to 11056 | 56 passed: 2,470 faults of 32 kinds, 43,055 verified reads, 15,481 grants, 8,401 revocations, 3,310 protects, 11,375 restores. At worst a grant took 13.1 s, service 14.1 s and equal replicas 74.4 s |
| Durability on Raft, and on a lossy log | 2,100 and 14,000 from 30000001 | All passed |
| Consensus | 100,800 from 30000001 | All passed |
| `make planted` | | 8 of 8 caught |
| `bench repair --metadata-only --stripes 1000000` on three 8-core VMs | | 8,145, 8,729 and 10,134 stripes/s; first repair after 0.16 to 0.27 s; peak live heap 663 to 679 MiB |

**I found no safety fault in `omitJointSets`.** This is reasoning; the exhaustive model has no changes of voters.

- An election or commit under a joint set takes a majority of the outgoing voters, which contains an answerer.
  If that one took part before it answered, the floors cover the decision. Otherwise it reports the new boot,
  and `discardPromises` drops the earlier boot's vote or acknowledgement.
- The incoming voters decide alone only after the set that ends the joint one is committed, which also takes
  the outgoing majority. That set is then in the log at the bound, and is not omitted.
- A joint set that an answerer has applied is the base, and both of its lists are asked.

**The stall remains for a sole outgoing voter**, which the fix excepts. In a temporary script, site 1 is the only
voter of three sites and appends the joint set at index 5. It syncs that entry, sends entry 6 and crashes before
syncing it, and the messages with commit index 5 are lost. After the restart, the answers of sites 2 and 3 set
its log floor to 6, and they remain learners. No disk is rolled back. Of 32 crash times from 0.25 to 8 ms, those
at 1, 1.25 and 1.5 ms elected no leader in 60 s, also with `recovery.go` of `9f3c241`. None stalled without the
lost messages. Omitting every joint set ends the stall and passes the package's tests, but a rolled-back sole
voter would then have no bound on what the joint set committed. So no default test covers that exception.

### The run on `d670988`

That commit cancels superseded decodes, and is the only product change after `0fdfc51`. **The check did not
pass, and must be repeated.**

| Check | Result |
|---|---|
| Campaign, seeds 12001 to 12060 | 59 passed; **12005 failed** |
| Simulations from 40000001 | Stopped at that failure. 15,120 consensus schedules, 315 of durability on Raft and 2,100 on the lossy log had passed |
| `make planted` | 8 of 8 caught |

In seed 12005, `add-site` invited through site01, which `lose-and-return-site` had declared lost and restarted
but not yet resumed. The refusal is correct. Recovery and restore never ran, so the seed says nothing about
those promises. `sim.AddSite` invites through the first site with a running core. The likely fix, not yet made
or reviewed, is to make those two faults in `internal/chaos/fault_membership.go` mutually exclusive.

## The fourth check

Another model that had written none of the system listed the promises again. Every test that the docs name
exists. docs/promises.md lacked four promises that other pages make and tests cover: roles, proposals that apply
at most once, the scope of released keys, and faulty key holders.

### The harness change for seed 12005

**The test was wrong, and `1dd0c0b` is as strict.** The history has site01 under `lose-and-return-site` from 31.1
to 56.6 s, and the invitation failed with "site site01 is lost, so its administrators cannot decide for the
federation". docs/identity.md promises that refusal, and `TestLostSiteNeitherApprovesNorLowersThreshold` covers the rule.

- No checker, limit, duration or workload changed. Each fault has its own random stream, so no other fault's draws moved.
- The two faults still overlap, which the mutual exclusion proposed above would have ended.
- The fault runs once in a seed, and its seven candidates are a shuffle by the seed, so each of the 13 sites is as likely as before.
  It is skipped if seven sites are under other faults at that instant, where it took 13.
- The leaving site is now asked to approve too. The product still decides whether enough approvals count.

### Changes after `a523cfc`

| Change | Verdict |
|---|---|
| `34cd535`, a sole voter delays its appends | Safe: it only delays a message |
| `34cd535`, a recovery query commits a voter set | Safe: the asker has applied that set, so it is committed, and the receiver commits only an entry of its own log with that index and term |
| `34cd535`, a later entry at a learner stops a sole voter | Safe, but **it adds a stall**; see below |
| `e6a6016`, pacing of local repairs | Safe: it changes only when a batch is proposed. `RestartScans` clears the delay, so each change of conditions permits one early batch |
| The clean-ups up to `b0fb826` | Moves and equivalent rewrites |

`TestCrashesDuringVoterChanges` drew at least three target voters. I let it draw from one, without rollbacks, in a
temporary copy. A leader that shrinks the group to itself sends entries before its sync until it has applied the
change, so after an ordinary crash a learner's later entry does not prove that its disk is old.

| Protocol | Schedules that never converge |
|---|--:|
| `a523cfc` | 9 of 2,000 |
| `34cd535` | 68 of 2,000 |
| The same without the comparison of last entries | 0 of 2,000 |
| The same with it, and with appends delayed under that joint set too | 1 of 10,000 |

`784781b` keeps the comparison only under the founder's first voter set, where no other site has ever led. Its test
draws from one voter, still rolls back a quarter of the schedules, and passed 60,000 from seed 45000001.

| Later change | Verdict |
|---|---|
| `905e712`, pacing counts outcomes | Safe, as above. The delay now survives `RestartScans` |
| `102b0e9` caches whether a project pins a whole stripe | Safe. The linearizable read of `access`, the grant, the stripe's state and the audit record are outside the cache. Visibility is a function of the key's `ItemVersion`, the scan waits for the shard to hold that version, and a stripe's records are written once, at its commit |
| `d760e65` shares a request for a seed | Safe. An engine belongs to one principal. A read that starts after a revocation can receive the seed of an earlier request, but each store authorizes and logs its read of the ciphertext. A failure is not shared, so an earlier refusal hides no grant. The audit log has fewer `read-keys` records, which docs/promises.md now says |
| `48b5948` bounds small reads separately | Flow control only |
| `4de86ef`, audit appenders wait only for their batch | Safe. Only a batch's own write clears `pending`, so every record that joined it is in that write, and every appender gets its result |

Seeds 13001 to 13012 passed on `e6a6016`, and 13013 to 13020 on `784781b`, on one machine without `-mount-tmpfs`.

### The run on `32e7601`

| Check | Seeds | Result |
|---|---|---|
| Campaign, with `-mount-tmpfs` | 14001 to 14056 | 56 passed: 2,471 faults of 32 kinds, 39,771 verified reads, 14,780 grants, 7,852 revocations, 3,043 protects, 11,116 restores. At worst a grant took 15.0 s, service 14.5 s and equal replicas 69.0 s |
| Consensus, and crashes during changes of voters | 100,800 and 100,000 from 50000001 | All passed |
| Durability on Raft, and on a lossy log | 2,100 and 14,000 from 50000001 | All passed |
| `make planted` | | 8 of 8 caught |

`lose-and-return-site` stopped a site in 54 seeds, as on `0fdfc51`, so its fewer candidates cost no coverage.

Each seed ran once, except on the lossy log. I first ran those in one process on 32 cores, and the `-test.timeout` that I had
chosen ended it after 19 minutes of that test. No schedule had failed, and none hung: the 32 workers were at seeds 50013507 to
50013542. I then ran the same binary and seeds as 112 processes with `GOMAXPROCS=1` on 14 VMs, which took 46 s. The single
process had used only about ten cores, probably because of garbage collection, so use several processes for long runs.

## The check of federation version 4

A model that had written none of the system listed the promises from the brief and the manual. Every test that the manual names exists.
docs/promises.md lacked those of jobs, schedules, unstable files, mirrors, groups, fetches from both sources, and mixed releases.

### What differs from the promises of cbb6760

Besides restores, upgrades, transfers and S3 keys, which were redesigned:

| Promise | Now |
|---|---|
| Repair keeps to a quarter of `--link-mbit` | It takes `budget + extra − 4 × foreground rate`, where `extra` reaches 90% of the link, or half below 500 Mbit/s. So the quarter holds only while fetches and protects use 16% of the link (6% of a slow one), or other traffic queues for 30 ms. `--repair-mbit` and undeclared links are as before |
| A site holds no more than its pledge | By reading: the activation adds the trailers to a full site's use, and groups then move away. The campaign's small pledge was never exceeded |
| A rewritten file is recorded as missing | One of up to 64 MiB is saved as unstable. `protect` and a restore still name it and fail |
| Pruned data goes after its retention period | A version that a project pins stays until that pin ends |
| The console is read-only | It has forms |
| A new feature exits 4 and names the lagging nodes | Jobs, archives and quotas refer to `status` for the names |

The limits "Faulty machines", "Unseen changes" and the audit's row of "Rollbacks" were known issues of 6960906, and no limits of cbb6760's promises.

### The campaign

It had archives and quotas, but no other new command, and one release. `-extended-load` and `-previous-fedstore` add those to the
same faults and checkers. They are flags, so that no existing seed changed. One run with `stale-authorization`, `stale-search`,
`ignored-cancellation` and `undeleted-mirror-file` applied together failed `access`, `jobs` and `project-trees`, each for its bug.

| Found | By | Fix |
|---|---|---|
| [A killed mirror keeps a directory for good](../bugs/fetch/killed_mirror_disowns_its_directories.md) | Seed 43202 | `53697dfe` |
| [`archive` and quotas exit 1 before the activation](../bugs/upgrades/new_commands_exit_1_before_the_activation.md) | The history of seed 43201; no checker judges that code | With its test |
| [Forwarded totals fail at an older leader](../bugs/upgrades/forwarded_totals_fail_at_an_older_leader.md) | A deleted test | With its test |

**`fragment-presence` was wrong in seeds 43202 and 43203.** Just after the activation, stores append trailers in place. The checker took the
format from an earlier read, and refused any byte after the cells of format 1, which docs/design/format.md permits. The fragments' generations
did not change, and the later comparison of all disks passed. It now reads the format with the cells, and permits at most a trailer's length
there. That replacement has not been reviewed.

These runs shared 32 cores with other work, at a load of 200 to 500. Each seed ran once; four more were stopped for a new build, and one for the comparison below.

| Commit | Run | Seeds | Passed | Failures |
|---|---|---|--:|---|
| `f5334cdc` | Default | 43001 to 43006 | 5 of 6 | 43004: no compaction replaced a stripe |
| Before `53697dfe` | Extended load | 43101 to 43105 | 3 of 5 | 43102 and 43105: 20 protects, minimum 25 |
| Before `53697dfe` | Upgrade | 43201 to 43204 | 2 of 4 | 43202 and 43203, above |
| `53697dfe` | Extended load | 43111 to 43115 | 4 of 5 | 43113: 17 protects, and two other minimums |
| `53697dfe` | Upgrade | 43211 to 43215 | 4 of 5 | 43212: 23 protects |
| `3e3278d0` | Extended load | 43121 to 43123 | 3 of 3 | |
| `3e3278d0` | Upgrade | 43221 to 43223 | 2 of 3 | 43221: the activation came as the faults ended, so the new commands missed their minimums |
| `3e3278d0` | Extended load and faults, without an operator | 43301 to 43303 | 3 of 3 | |
| `3e3278d0` | The three scenarios, and 120 s of power losses | 43401, 43501 | 4 of 4 | |

In the three histories that I examined, a site was destroyed early, and protects waited while revocations succeeded, as a commit must without a margin of voters. To exclude a regression, I ran
seeds 43102, 43105 and 43113 without the extended load, on `53697dfe` and on 6960906 at the same time. Each passed one of the three,
with 29, 20 and 20 protects against 19, 27 and 14. So those misses come from the machine, and no minimum changed.

An activation needs every node to answer at once. Under continuous faults it took 7 to 114 s, and the faults are not prolonged for a late one.

### Deleted and shortened tests

Of the 1,508 tests of 6960906, 65 names are gone and 28 tests have fewer assertions. I read the changes of 25 of the latter, traced 21 of the former
to their commits, and judged the others by their names and packages. The catalog's files, which lost the most lines, lost no assertion of any test. The deleted ones were renamed, or tested the merge rules of restores, the S3 timers,
or peers of versions 1 and 2. One check was lost, and is back: that of forwarded methods, above.

### The run on `45dc526b`

That commit has the last fixes. Each seed ran once, three at a time, at a machine load of 80 to 360. **33 of 34 campaigns passed.**

| Run | Seeds | Passed |
|---|---|--:|
| Default | 44001 to 44015 | 14 of 15 |
| Extended load | 44101 to 44105 | 5 of 5 |
| Extended load during an upgrade from 6960906 | 44201 to 44206 | 6 of 6 |
| Extended faults, without an operator | 44301 to 44305 | 5 of 5 |
| Opposite commands, departures, rebalancing | 44401, 44401, 44402 | 3 of 3 |
| 300 s of power losses, 55 of a site | 44501 | Held |

Seed 44003 failed only `coverage`, with 22 protects against 25. Like the misses above, it destroyed a site early. It was not run again.

The campaigns had 2,021 faults, 37,400 verified reads, 13,644 grants, 7,257 revocations, 1,429 protects and 5,885 restores of files. The new commands had 1,675
allowances and 1,762 denials, with 3,162 successful and 4,391 refused probes; 119 snapshots of jobs, 246 cancellations, 1,167 refreshes of mirrors,
71 archives, 226 protects refused for a quota, and 84 upgrades of sites.

The campaign still has no `core restore` and no suspension, and does not force a fetch to use both sources. Only their own tests, and for restores the
whole-system model, check those. `protect --every off` exits 3 if an interrupted run of it has already ended the schedule.

## The recorded runs on `1ba36428`

A model that wrote none of the code recorded the requests of clients on seven sites, with its predecessors' recorder and checker, which are not in this
repository. Seven runs covered the default faults, leaves and clones, an upgrade from 359f116d under load, overload with full disks, and a restore.
They had 33,638 operations, 109 faults, and 70,157 assertions on parts of 151 promises. No data was lost, no content was wrong, and no node panicked.

| Failed assertions | Assessment |
|--:|---|
| 1 | [A mirror deleted files after its tag had gone](../bugs/listings/mirror_deletes_after_its_tag_is_gone.md); fixed since |
| 2 | [An undo did not archive again](../bugs/archive/undo_after_second_release_does_not_archive.md); open |
| 4 | The checker: an empty directory had become a file, which the promise excepts |
| 3 | Right refusals: full disks, and a guest's consent that the workload had failed to give |

Two checkers, of moves and of bulk states, had nothing to assert. Wrong clocks and rebalancing were not covered, and in the earlier runs on `e363bb5f`
the overload made no request time out. Two fixes followed these runs: that of the mirror, and [one of regions](../bugs/regions/directory_renamed_out_of_twice_renamed_parent_loses_region.md).
One more default run on `11cbe3dc`, which has both, had 3,207 operations, 18 faults and no violation.
