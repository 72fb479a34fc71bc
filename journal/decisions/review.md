# Review of design and layout

The reviewer was a model that had written none of the code. It read the source line by line, the
packages that can lose data or return wrong bytes first, and then ran a duplicate finder, `deadcode`
and searches for everyday words and for tests without assertions. An earlier review had used only such
tools; it fixed duplicates and names and found no bug. The tools found no bug this time either.

## Wrong answers

| Finding | Action | Test |
|---|---|---|
| S3 ranges without `If-Match` could mix versions | A durable log of the versions sent to each key; see [s3-and-console.md](s3-and-console.md) | `TestS3RangesSurviveSharedKeysAndRestart` |
| After a file was saved as A, then B, then A again, `fetch --at` restored B. `protect` skipped A, so nothing recorded its return | `protect` saves the version again, and the copy lists every time at which it was saved | `TestCommands/reverted_file`; fails without the fix |
| After a loss beyond the tolerance, `protect` succeeded without saving anything. If one original of the stripe had changed, the intact ones could never be saved again | A copy with three groups on lost sites, damaged or on failed disks counts as unsaved, and a new upload replaces it | `TestProtectReplacesACopyLostBeyondTolerance`; fails without the fix |
| The first version of those two fixes would have moved a copy out of a narrower `--region` | Such a copy is saved again in its own region | `TestImpossiblePlacementIsRefused` |
| `protect PROJECT:` took the project's collections from the local replica, so it could succeed without one that another profile had just added | A linearizable read runs beside the upload | None that forces the lag |
| `unprotect` bypassed package `client` and recorded no log position, against "a profile reads its own writes" | `client.Unprotect` | `TestCommands/reverted_file`, without forced lag |
| If the full copy of an audit segment was damaged and the other was shorter, `audit` omitted records without saying so, and a restart overwrote the intact copy | Only a copy of full size counts as complete; a mirror is extended, not replaced | `TestShorterCopyNeitherHidesDamageNorIsOverwritten` |
| `core backup` ignored a failed sync of its directory | Reported | None |
| A backup held the history's secret, with which its reader could replace the directory of a sole voter | Omitted; a restore draws a new one anyway | `TestBackupOmitsTheHistorySecret`; fails without the fix |

The two faults of `protect` have one cause: "a copy exists" was taken for "nothing needs saving". The
fault campaign could not find them, because its contents are random and it never exceeds
the tolerance. Uploading a reverted file again is wasteful, but reuses the path of released copies.

The review missed one fault in code that it had read: a disabled user could still run `unprotect`. The
work on revoking credentials found and fixed it.

## Layout

| Finding | Action |
|---|---|
| `watchdog` had three jobs in one file, and `storage/retention.go` two | Split |
| The client and the agent each had a stoppable ticker | `watchdog.RepeatUntilStopped` |
| `durability.HasCopy` was used only by the simulation | Removed; `deadcode -test` now reports only examples |
| `watchdog`, `errcode` and `console` had no tests of their own | Added. `node` and `profile` are covered only by the tests on real processes |
| The abbreviation `rt`; a comment garbled by an earlier renaming | Corrected |
| Tests without assertions | None: the seven without a direct one assert through their helpers |

## Found and left

| Finding | Why it stays |
|---|---|
| A copy whose stores are only offline still counts as saved | They may return, and a partition would otherwise start an upload of everything |
| Two fetches of one read-only file into one directory: the second can replace the partial file between the first's `chmod` and its rename, so the final name is briefly incomplete | It needs two concurrent fetches and a window of two system calls; the next fetch checks the hash |
| A flipped bit in the size of an audit record looks like a torn tail if there is one copy | The format has no checksum of the header; with two copies the other is read |
| A connection stays valid after its certificate expires | Access is decided per request by the core, not by the certificate's age |
| One user's stalled downloads can take all 4 GiB of a gateway's buffers for two minutes | Users are authenticated members of that site |
| Path prefix compression is written twice, in `index` and `durability` | Two stored formats that should be free to change separately |

## The work on speed

The reviewer also read most of the product's diff from `62e583c` to `42674a2`, asking of each change what it
skips, caches or reorders. It found none that gives up a promise. This is from reading, not from tests.

| Change | Why it holds |
|---|---|
| Direct, asynchronous writes of fragments | Every write is awaited before its buffer is reused, and the sync still precedes the acknowledgement |
| Cached reads and the lookup connection | Applying a command invalidates the cache, and access is resolved for each request |
| Announced key requests | The authorization begins within the reader's call, and lasts at most 1 s |
| One stream for several chunks | A section that is not read to its end closes the stream, so no later one starts at a wrong offset |
| Parallel tables of a snapshot | Key order is still checked, and all tables are installed in one step |
| Planning repairs while a batch is applied | The state machine still validates each proposal |
| Pending voter sets only from the log at the recovery's bound | That log holds every committed set. This is an argument, not a proof |

One change may cost availability. Since the writer's findings no longer narrow a layout, `protect`
should fail if its agent cannot reach more sites than are spare while the cores can. This was not run.

Changes to tests were read too, and accepted. Longer faults and more clients in the fault campaign had
made its minimum counts easier to reach, so those were raised. The consensus simulation now counts a
flushed term as durable, which matches what a restart loads.

## Not read

`threshold`, `storeclient`, `kv`, `config`, the simulator, the benchmarks, the console's templates and
most tests. Of `consensus`, `erasure`, `flowwindow`, `cli/setup`, the repair scheduler and the fault
campaign, little more than the diff above was read.

## The check that manifests never fork

The fault campaign's first check assumed that a generation fixes a fragment's disk. That was wrong: a
rebuild inside a site keeps the generation. Its replacement allowed a second disk after a fault on
either. The review confirmed the premise, and found three ways for a fork to pass:

- After one fault that covers a whole site, any two disks were accepted there for the rest of the run.
- Each listing was compared only with the previous one.
- In both versions, two sites could keep listing different generations, and only the first sight of
  each was recorded.

Listings are linearizable and sequential, so the strict check is that a fragment's placement never
goes back. The campaign now checks that, and the reviewer read that version too.

## A further review

Another model read the write protocol, deletion and reconciliation, quarantine, authorization, the restart
rule, the mirror, `threshold` apart from its curve arithmetic and sessions, and the operators' commands. Each
test below failed before its fix.

| Finding | Action | Test |
|---|---|---|
| A start on full metadata disks erased the replica | See violations-consensus.md | `TestFullDisksAtAnyOperationLoseNothing` |
| After `publish --region north`, `protect --region north` succeeded for copies that lay in the former, wider region | Exit code 6 | `TestProtectDoesNotConfirmARegionThatAnEarlierCopyExceeds` |
| With two stores that use the same paths, as in the operator's guide, `disk replace` reported the other store's disk as the replacement and left the new one unlabelled | Only the old disk's store counts | `TestDiskIsReplacedWhenAnotherStoreHasTheSamePath` |
| A failed disk whose `disk remove` was waiting for space counted as working, so it could not be replaced | The failure is checked, not the displayed state | `TestFailedDiskIsReplacedWhileItsRemovalWaits` |
| After a store was emptied and stopped, `fsck` exited with code 4 for good | It omits a store without disks | `TestCheckOmitsAStoppedStoreWithoutDisks` |

None was in a state machine. All lie outside what the fault campaign does: it has one store per site, fixed
regions, and no restart while disks are full.

A plain `protect` still succeeds when earlier copies lie outside the collection's new region. Refusing that
by comparing the regions' sites would also refuse legal copies, once a site joins only the narrower of two
regions. The promises state the limit.

The duplicate finder listed 56 pairs once generated code, `.proto` files and import blocks were left out. None
was shared logic: they are command definitions, field lists and the first lines of tests and handlers. It missed
the two real cases, the benchmark scripts' set-up and `unprotect`'s own target parsing and output; both are
merged. `deadcode -test` reports only examples.

## The diff from `0e5429d` to `a523cfc`

A third model read all code, tests and scripts of that diff, apart from generated code. It did not review the
diff's documents. It found nothing that loses data or returns wrong bytes.

| Finding | Action |
|---|---|
| `cancelIfSuperseded` had no test | Two tests with a store whose sources block. They fail without the call, with an unconditional cancellation, with one at any new log entry, and when the cancellation is reported as an error |
| `config` and `sim` each opened and locked a directory | `statedir.LockDirectory`. The lock of `destination` stays: it is on an open file, does not wait, and ignores a file system without locks |
| Two functions walked a stripe's unavailable groups | One list, in `rebuild/shared_decode.go` |
| `store/repair.go` dispatched tasks, executed them and batched outcomes, and passed on a partly filled request | Three files, and two parameters |
| `durability/repair.go` also read the queue, and `storeclient.go` also had the servers' helpers | Split |
| `IsRepairCommand` looked up two field numbers for each field | Once. The gain was not measured |
| Only tests used the result of `addSample`; `startRun` tested its mode twice | Simplified |
| `bench/s3.sh` ignored a failure of `s3 credentials`, so rclone could use an endpoint from the caller's environment | It stops |

| Left | Why |
|---|---|
| Only a refused regeneration of a stripe that lacks another group polls its reservation | Polling every remote repair would remove one condition, but add up to 256 manifest reads a second for each store, at a core that serves lookups |
| A regeneration loads its manifest and items twice | The second load checks that the store is still the target, seconds after the first. A cache would hold up to 3 MiB for each prepared task, where two lists are held now. The call stays inside the site |
| Only the benchmark's loader passes several commands to `ApplyCommands` | It loads 30,000 stripes in 4, 5 and 4 s, against 8, 8 and 8 s with a transaction for each command, in alternating runs |
| `fedstore_store_repairs_total` counts a superseded or aborted repair as `failed` | It did so before this diff, and a new label value would change an interface |
| One refused seed evicts its whole batch from the agent's cache | The others are unwrapped again, which costs only time |
| `stripereader.Request.ReportAdmission` is a callback and also selects short runs | Its only caller needs both |
| The tests of `fetch` and `test/reads` each have a writer that compares bytes | Ten lines each, and one has a hook |

Four older findings no longer held: a caller header without a generation is refused, `loss.go` and `IsReadable`
share `IsDamaged`, `preferLeader` creates its context only when it needs it, and the benchmark scripts share
`simulation.sh`.

The duplicate finder listed 57 pairs without generated code, `.proto` files and imports. None was shared logic:
they are declarations, command definitions, `select` loops and the first lines of tests and handlers. It missed
the lock and the walk above. `deadcode -test` reports only the four examples.
