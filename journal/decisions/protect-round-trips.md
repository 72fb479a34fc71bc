# Round trips of a protect

**Problem.** A one-file `protect` took 23 to 27 sequential round trips, and took 6 in 35c7da3. Each fix had added a check that
waited for the one before it.

**Method.** `FEDSTORE_TEST_MEASURE=1 go test ./test/latency -v` runs 14 sites in virtual time with round trips of 100 ms, from a
site without a vote. Only links and timers take time there, so a duration is a count. The 0.2 is the scan's wait for a clock tick:
the test's files are on tmpfs, whose ctimes are unreliable, so every scan reads them. On ext4 (`FEDSTORE_TEST_KEEP=1`) the 9.2 is 9.0.

**Roofline.** Open 2, reservation 2, upload 1, liveness 1, commit 2, agreement 1: 9. Liveness cannot overlap the upload, because
its evidence must be newer than the acknowledgements. A file that is not indexed yet adds the index's commit, 2.

| After this change, five runs each | Indexed file | New file | Unchanged | `publish` | `protect PROJECT:` |
|---|--:|--:|--:|--:|--:|
| Before | 23.2 to 27.2 | 25.2 to 30.0 | 13.2 to 14.2 | 7.2 | 18 to 19 |
| Concurrent checks, the job's first read reused, and the early commit | 12.0 to 13.0 | 13.8 to 14.2 | 9.2 | 7.2 | 17 to 18 |
| One read in `ResolveRegions` instead of three; none for a command's first batches; no `ListNames` | 10.3 to 11.2 | 12.3 to 13.2 | 8.2 | 4.2 | 15 to 16 |
| The epoch's proof sent before the staging ends; concurrent checks of pins | 9.2 to 11.2 | 11.7 to 14.0 | 8.2 | 4.2 | 12 to 13 |

The first row's three changes were not measured apart. A run takes 11.2 when a group goes to a store to which the agent has no
connection yet.

On an idle machine at 50 ms, all changes up to e875d9a8 together cut the `protect` of `--shape job` to 40% of 6960906's time, and
`publish` to 44%. `grant` did not change, and is now the largest phase ([figures](../../docs/performance/turnaround.md#against-6960906)).

## Decisions

- **The snapshot's commit is a second proposal behind the stripes', not a merged entry.** `Apply` already publishes no stage with
  a pending entry, and one core's proposals keep their order. So no format changes, and a wrong guess of the last stripe costs
  nothing. The stripes' copies do not exist during the checks, so those require every store and disk to be healthy, and otherwise
  leave the commit to the ordinary call.
- **Preparatory calls reuse the job's first read of `access` for 2 s.** The core remembers it by publisher. A token in the request
  would have needed every caller to pass it. Each commit still reads again.
- **`OpenStage` proposes beside its read**, unless it has a retention or the replica is stale. A stage that a just-revoked agent opens
  can only abort another, as a delayed proposal always could.
- **The audit record is written beside the checks** if they are presumed to pass. Overlapping its witness with the proposal instead
  would let a commit take effect unwitnessed. The cost is a record for a commit that a fresh failure then refuses.

## Failover

`TestProtectsDuringFailover` kills or pauses the site with most leaders. With a protect every 500 ms, the slowest took 12.6 s
(killed) and 6.2 s (paused). With the changes above they took 1.8 and 6.9 s. Three further changes gave 1.8 and 3.4 s: plans avoid
a site whose core has been silent for 2.5 s, a small group moves after one unanswered probe, and a small stripe's commit pings its
holders.

Those runs missed a window. With a protect every 40 ms around the failure, one of 36 took 12 s: a holder had failed between the
commits of its stripe and of its snapshot, so it waited for the failure detector.

- **A wrong guess** was that the holders' answers had aged during the election. Asking them again after a slow check left two of
  36 at 12 s. It stays, since it needs no round trip unless the check was slow.
- **A trace** showed that the shared commit had been refused *before* the failure. Other protects had given empty disks their first
  fragment, so the set of checked disks had changed. The check now covers empty disks too.

With 60 protects, 7 ms apart around the failure, two runs each: before, three to five took 12 to 13 s. Afterwards the slowest took
2.0 and 2.2 s (killed), and 3.7 and 3.8 s (paused). A protect that cannot share its commit, because it has a retention or a site
is already down, still has that window.

## Connections and unchanged scans

| Change | Round trips before | After |
|---|---|---|
| The reply with the regions lists the stores, and the agent connects while its stage opens | `protect` 9.2 to 11.2 | 9.2 in all five runs |
| The core checks an unchanged scan's epoch by a read, begun with the request, instead of committing an empty batch | `project add` 8.5 | 6.0 |

The first made every run take 11.2 at first: a store closed the connection after each error, and the opening request is one. It
now does so only if a request has a body.

## The whole main job

Those counts have a pause before each command. `TestRoundTripsOfMainJob` has none, as in `bench turnaround --shape job`: 6 MB in 20 files, 50 ms,
1 Gbit/s, from sites without a vote, where a commit takes 2. A trace of calls, dials, proposals and reads gave these critical paths.

| Command | Sequential round trips now |
|---|---|
| `publish` | Registration 2, clock tick 0.4, index 2 |
| `project create` | Commit 2 |
| `project add` | The version for the fence 1, the read that proves the scan's epoch 1, stage 2, publication 2 |
| `grant` | The version for the fence 1, commit 2 |
| `protect` | Open 2, reservation 2 (beside the stores' handshakes), upload 2.5, liveness 1, commit 2, agreement 1 |
| `fetch` | Handshakes 2 (beside the listing), request 1, authorization 1, transfer 1.8, the project's final version 1 |
| Restore | Listing 1 (beside the origin's refusal), handshakes 2, request 1, authorization 1, transfer 1, the final version 1 |

| After this change, three runs each | `project add` | `grant` | `fetch` | Restore | All seven |
|---|---|---|---|---|---|
| Before | 6, 7, 7 | 4, 4, 4 | 8.9, 8.8, 7.7 | 8.0, 8.0, 8.1 | 43.8, 44.7, 43.7 |
| A read compares replicas at its applied index while it asks for the read index | 6, 6, 6 | 3, 3, 3 | 7.7, 7.8, 7.7 | 8.0, 8.0, 8.0 | 41.6, 41.7, 41.6 |
| `fetch` connects while it lists, and a failure of that counts as a first request's | 6, 6, 6 | 3, 3, 3 | 6.8, 6.8, 6.8 | 7.1, 7.0, 7.0 | 39.8, 39.7, 39.7 |

- **A read after a change took 2**, because the comparison began only when the read index was known. The wait at the read index is unchanged, so
  an early comparison permits nothing. Where a group changes during every read, it is one more call to each voter.
  With three voters, 60 ms and 5,000 changes a second, on a loaded machine, a read made 1.9 to 4.1 `GetHashes` calls instead of 1.0 to 2.3 at
  5 reads a second, and at most 0.07 either way at 500. In virtual time, with 50 to 100 changes a second, the mean read was up to 42% faster at 3
  and 10 reads a second, and between 10% faster and 12% slower at 100.
- **An early session was at first slower than none** on a lossy path: 525 against 392 ms for 4 MiB. Its server knew of one subflow, and gave that
  the initial window of all. With `kindPlan` it takes 373 ms.
  On packet-level links (250 Mbit/s, 60 ms, 0.1% loss, a loaded machine, four alternating runs), a fetch of 200 kB took 0.59 to 0.67 s instead of
  0.73 to 0.91 s, and one of 40 MB 2.0 to 2.2 s either way.
- **The early connection's failure was at first ignored from the first page on.** One restore of three then dialed the dead origin twice, and took 8.2.
  It now counts until the first request.
- **The patterns that find credentials are compiled at their first use.** That was 2.4 ms of the start of every process (the least of 20, under load).

The target of 1.7 s is 34 round trips before any CPU time or sync, so it stays out of reach from such sites. Eighteen belong to nine commits.

## Not done

- **Staged pins.** A project's protect shares the upload stage with a snapshot's, but still claims, pins and verifies copies. Its
  pins now go in eight concurrent batches of 2,048 instead of serial ones of 512. Version 3 needs the present path, so staging
  would have added a second one.
- `grant` (3) and `project add` (6) still read the project first. A stale version is only refused, but a retry cannot tell that
  from a revocation of its own first attempt. The local replica's version is no substitute: it may be that of a deleted project with the name.
  Nor is a concurrent read, which a failover can delay past that revocation.
- The final read of a project's version could overlap the last bytes, but would then miss an update that it finds today.
- **One loop for both kinds of protect.** They share the policy and the upload stage. A snapshot repeats its stage under one policy
  and confirms its regions after the commit; a project confirms them before it verifies the copies of all collections. A foreground
  protect of a project is still coordinated by its client, as version 3 needs.

## A project of 50,000 saved files

`FILE_COUNT=50000 bench/protect.sh BINARY project`, alternately, on a machine with a load of 240 to 650, so the times are rough.
6960906 took 26.8, 28.7 and 14.9 s. This release took 7.1 and 1.1 s; its third run was not made. All restored bytes matched.
At a load of about 170, three complete pairs gave 16.5, 20.4 and 16.3 s against 1.9, 1.8 and 1.6 s.
