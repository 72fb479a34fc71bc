# A second reader of changed tests

A model that had written none of these changes read every change to an existing test, fixture or harness from 9513161f to 104bbfdc.
It asked whether each keeps its limits, timing, workload, seeds and assertions, and whether its reason holds.

## Weaker, and replaced

`68f3cb45` made five tests repeat a command with a `--timeout` of 2 or 3 s until its message or effect appeared. The reason holds: on a busy
machine the timeout can precede the first reply. But a command that is right only at its second run passed too. That is a real
risk for `disk remove`, `site leave`, `restore confirm` and `protect`, whose second run finds the state that the first has left.

| Test | Now |
|---|---|
| `TestCommandsExplainAnAbsentOrLostSite`, `TestRestoredIndexAwaitsAScan`, `TestReadersOfAConfirmedCollectionAwaitItsScan` | Their original steps and single attempts, in virtual time |
| `TestSavedFilesSurviveTwoLossesBesidesAStoreThatFailedBeforeTheExit` | It stays on real processes, with the repetition. `TestProtectThatCannotUploadCancelsTheReleasesOfLaterCollections` requires the cancellation of the first attempt, in virtual time |
| `TestStoppedUpgradeOffersOnlyWhatTheActivationNeeds` | It needs released binaries, and so real time. It repeats only an attempt whose message shows that no core has answered. Timeouts of 1 to 300 ms produced those messages. Any other cause fails at once |

`8f0a1e68` had two more:

| Change | Why it was weaker | Now |
|---|---|---|
| The Makefile set `RAPID_SEED` | The property tests of 26 packages would repeat the same cases in every run. A new seed had just exposed a wrong test | They draw new seeds again |
| `TestScanEqualsReferenceAfterRandomChanges` accepts withheld deletions after a history that equals a restore | That reason holds. But the confirming scan is a whole one, and would correct any error of a partial scan | The first scan must also have indexed every existing path. It passed with the seed that had failed, and 1,000 new cases |

The four tests in virtual time passed 10 runs of 10. The reader wrote these replacements (`c7798dd1`), so another model read them, and the
changes of `741b1d0c`, `463cb3f5` and `e9e6c974`, without running them. It agrees with the rows below on paced uploads and the model of projects, and adds these:

| Change | Verdict |
|---|---|
| `c7798dd1`: five tests and the scan test | Each is stricter than what it replaces. Three have their original commands, timeouts and assertions again, in virtual time instead of on real processes. The new test of `protect` has the original assertions, with fewer preceding steps. The upgrade test still repeats a command that got no reply, so it would accept one that hangs only at its first run. The scan test only gains an assertion |
| `e9e6c974`: the simulated registry has the supported federation version | As strict. The protocol reads that field only for the limit of a voter's groups, which the existing tests thus keep exercising. Seeds, faults and assertions are the same, and a new test covers version 4 |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `TestLostStripe` in virtual time | The same steps, timeout and assertions. `TestLostCopyIsReportedWhetherOrNotStoresAnswer` covers the race that it had shown |
| `TestDivergedReplicas` | Each call keeps its limit of 2 minutes. Only the accidental limit on the sum of all waits is gone, which no promise states |
| The whole-system model | Stricter for unstable copies, for a transfer's guests, and for a file that is named after its directory |
| Its updating schedule | The workload now protects the user's other collections first, because a schedule pins only saved versions. So the model no longer meets an unsaved one; `TestSchedulePinsOnlySavedVersionsOutsideItsPath` does |
| The model of projects | It expects the other of two results, as exactly, for [a fixed bug](../bugs/projects-and-snapshots/update_drops_deleted_file_added_by_name.md), and mirrors a named path that becomes a directory |
| `log-v5.digests` | Four lines, for the new rules of `cancel_job` and `delete_group`. No digest or fixture of versions 1 to 4 has changed |
| `agent_cache` of the fixtures | It also replaces the recorded boot, and only where one is recorded. The assertions are the same |
| `TestTimeoutOfItemChangesBoundsOnlyTheTimeWithoutProgress` | It calls `UpdateItems` with `OwnedOnly`, which skips a check of the version and uses the same stream and timer |
| The queue of uploads, lookups, totals, ACLs and certificates | New arguments or names, and new cases. The totals' comparison with a full count includes the digest |
| `GetSiteRelease` among the calls that a user may make | Intended, so that a refusal can name lagging nodes. The test requires that the reply has nothing else |
| The tests of paced uploads | Their uploads now share a modelled link, instead of sleeping. Counts and bounds are the same |
| The fake admission of fetches | Its queue now advances, since a fetch no longer waits for a stalled one. A new test has the stalled case |
| `AdmitDownload` among the unordered methods | Like `AdmitUpload`, it changes only a queue in memory |
| The repair without margin, and `wget` | Stricter: exactly one group is rebuilt, and both forms of the URL run |
| Two expected failures, of the console's selection and of a repeated restore | They now assert the right result, with more cases |
| `make test`, the slots, process groups and `nice` | Every package still runs, and a failure of either half fails the target. The [lower load](test-load.md) is no test's workload |
| 52 scripts deleted from `test/knownissues` | Each has an entry with a change of the code and a Go test that exists. The reader did not run them again. The entries of the console's selection and of full proxies state a remaining limit |
| docs/promises.md | One row changed, and promises more: a deleted tag's symbolic links |

## From 359f116d to 572c61b2

Another model read these changes, which it had not written.

| Change | Verdict |
|---|---|
| The model counts unverified and unstable copies as kept | **Weaker, and restored.** A successful protect could leave an unstable copy, or an unverified one with `--region` or after a restore. Each must now be durable |
| `TestSavedFilesSurviveTwoLossesBesidesAStoreThatFailedBeforeTheExit` | Weaker alone, since it repeats a protect. With its twin in virtual time, [above](#weaker-and-replaced), as strict |
| The other tests of verification and of refused releases | Stricter: they compare the whole state of a copy, and an unfinished protect's must not be `durable` |
| `test/regions/limit_linux_test.go` | Renamed to `unreadable_linux_test.go`, and stricter: the save outside the region is refused |
| Removed disks in `internal/state/repair` | They assert the opposite result of a fixed limit, as exactly, and also the warning and the case without margin |
| `TestJobEndsAsItsProtectWouldHave` | A refused region now fails before the job starts. A job that exceeds the pledges keeps the check of exit code 6 from `job wait` |
| The jobs of projects | Stricter: a cancelled job may add no unverified copy either, and a failed job stays failed |
| The model's deletion of projects | Stricter: a frozen one is refused without `--allow-frozen` |
| The model's guests | Stricter for a transferred project. After a restore or an upgrade either result passes, only for such a project's managers |
| `fixture_test.go` | The same assertions, and more for version 4. Sizes are not padded for a fixture that has recorded padded ones |
| `scenario_order.go` | As strict: an unverified copy, which no longer counts as `durable`, is a value that neither command may leave |
| The claims of a project's protect, the targets of a restore, the mirror's state | The same assertions through new helpers or types, and new cases |
| The unordered methods | Two read, and `AdmitDownload` changes only a queue in memory |

## After 572c61b2

Another model read these changes, which it had not written.

| Change | Verdict |
|---|---|
| `TestRepublishDoesNotShowAReplacedArchivedVersion`, `TestOnlyUnprotectArchivedEndsTheHold` | **Weaker, and restored.** They assert the former listing for a plain reader, since the owner [now sees the replaced version](../bugs/archive/overwritten_original_removes_archived_file.md). Nothing checked the owner's listing after the exclusion or the `unpublish`. Both now do |
| The model's detached protect | **Weaker, and restored.** Without a job ID it checked nothing, so exit code 0 passed |
| `TestRecentFilesAreDistrustedAfterARemountOfFUSEBeneathTheRoot` | **Weaker, and restored.** It had dropped the case of ext4 |
| `TestGroupOnTwoFailedDisksFetchesOneFragment` | Weaker alone: every site is paused, so the group cannot leave. `TestGroupOnTwoFailedDisksStaysInItsStore` requires that without a pause. The bytes and times are the same. The group of a paused site [now moves whole](../bugs/stores-and-repair/paused_site_blocks_repair_at_other_legal_site.md) |
| The model waits for seven voters after a restore, not five | A stricter assertion, but no later step runs while the last two voters join |
| `TestPausedSiteTakesOnlyRepairsWithoutMargin` | As strict: exactly the documented `repair_paused` instead of no warning, and still no task |
| `TestHeartbeatReachesTheLogOnlyWithAChange` | As strict for version 5, which logs a large fall of free space. Two small falls must not be logged. No test has the former result under version 4 |
| `TestAuditSurvivesRestartAndNamesUnreachableSites` | As strict. It repeats only a fetch that has failed over to another core, and a failed command or a missing record ends it at once. A new test has the failover |
| The model's protect of a suspended project may exit 0 if that is empty | Right: it has nothing to save or change. It must still fail with any item |
| The model's job of a project uses `--detach` instead of `--every` | Stricter: the former command was always a usage error |
| The model's [other checks](whole-system-model.md#checks-that-could-not-fail), and the campaign's check of trailers | Stricter. Seeds 1 to 3 remain, beside three more |
| `TestBackupOfEachReleaseIsRestoredWithUnconfirmedDisks` | As strict. It waits for a current status, not for the asserted counts |
| `testProjectProtectKeepsLatestVersion` | As strict. The originals are renamed instead of deleted, and both fetches name a durable source |
| Six expected failures that now assert the right result | Stricter. Of a reverted store they assert only the claims and the reconciliation; its margin meanwhile is a known issue |
| Tests that need mounts, FUSE or leases | Stricter: in CI they fail instead of skipping |
| Four planted patches, new arguments and helpers, `log-v5` | The same bugs and assertions. No fixture of versions 1 to 4 has changed |
| 27 scripts deleted from `test/knownissues` | Each commit changes the code and adds a Go test. The reader did not run them again. Two more were replaced by scripts of their remaining cases |

## Accepted results that were questioned

| Test | Verdict |
|---|---|
| An overtaken fetch may exit 5 (`0787d890`) | Right. In 16 such exits the fetch had ended before the update returned, or 0.4 ms later, which is less than a round trip. Holding the replies of all sites in `runWithHeldReplies` may force exit code 0. That passed two runs, too few to adopt it |
| The founder is restarted in a loop (`e3921566`) | As strict: it exits by design, and only exit code 4 is repeated |
| Margin on returning disks (`34e9336b`) | It is compared with the files on the disks. The interleaving is not forced |
| The rate is sampled for 6 s (`e501995f`) | The bounds are the same, but a dip of 2 s weighs a third as much |
| An agent of 6960906 may fail a protect (`bbe73406`) | Only that release, and only with that message |

## Tests whose preconditions did not hold

| Test | Change |
|---|---|
| `TestDisksWithNoSpaceRefuseWritesAndLoseNothing` | Admission now sees other files on a disk, so a heartbeat could refuse the write before it met ENOSPC. The stores are paused until the stripe is reserved. The assertions are the same |
| `TestRepairTraffic` | A store adopted a group that it had rebuilt, which adds no repaired bytes, so the run never counted as complete. After the loss of sites it is now complete once no stripe is degraded. A second reader found that alone weaker, so the manifests must then name no lost site. The counter's shortfall is not bounded |
| `TestLearnerBehindACutLinkGetsAVote` | It lost the majority once. By reading, it destroyed two more sites while a group still had a sixth voter: `status` lists those of all groups. It now also waits until each group has five. The margin in `status` ignores the outgoing voters of a change; that is not examined |

## After e363bb5f

Another model read these changes, which it had not written. It ran only the test of the stat cache.

| Change | Verdict |
|---|---|
| The model runs `disk remove --erased` between the attempts of a `site leave`, which now [waits for that](../bugs/regions/leave_with_failed_disk_blocks_narrowing.md) | It was weaker, since it attested any disk that the error named. **Repaired:** the model must have replaced or removed each, or lost its store. The assertions after the leave are the same. `TestLeaveWaitsForTheDeletionsOfAFailedDisk` requires the refusal and its end |
| After a restore, the model accepts that a transferred collection is unpublished | It was weaker, since it did so for any exclusion. **Narrowed** to [the product's rule](../bugs/restore/transferred_collection_lists_excluded_names.md), a lost registration: a `publish` must have followed the backup. It still accepts one that changed nothing, and any exclusion after an earlier restore or an interrupted `publish`, when an agent can register by itself. `TestNewOwnerListsNoNameThatWasExcludedSinceTheBackup` requires both results exactly |
| Nine scan tests [in virtual time](../bugs/scanning/tests_of_open_writers_depend_on_the_scheduler.md) | As strict: the same assertions and intervals. The overlay's writer writes every 10 ms instead of continuously, which is harder to detect. The bound of `TestIdleOpenFilesShareOneQuietPeriod` now counts only waits, which are its subject |
| Seven expected failures that now assert the right result | Stricter. The remaining cases of version times, probes and undone restores have new expected failures |
| `TestMirrorOfAProjectKeepsAShreddedFileUntilItsRemovalOrRelease` | Stricter: one `NotContains` had a prefix that no key has |
| The audit's records, the tracker of directories, the fixtures of scans, stripes and undone restores | The same assertions, with new fields or options |
| `GetClockHistory` among the unordered methods, and `log-v5.digests` | It only reads. Only digests and counts of keys have changed, and no count of rejections |
| Eight scripts deleted from `test/knownissues` | Go tests have their cases, except for **a rotation during a scan** (`--scans`), which none forces. Two simultaneous restores are interleaved on `Tree`, not as commands. An undone `guest forbid` is checked by a refused `guest create`, not by an earlier guest's read |
| The new `TestDiskErasedAtAnyOperationFailsOnlyTheDatabase` | **It depends on the scheduler.** A goroutine of Pebble that stalls between its count and the rename erases the disk during the last write. A delay of 10 ms there failed 5 runs of 5. With a mutex around the injector and the assignment of `isErased`, delays of 7 to 14 ms passed 9 of 9 |
| The new `TestArchiveOffersTheOtherFilesBesideAnUnscannedEdit` | It passed with either result. **Repaired:** it edits between two scans, and asserts the failure. 10 runs of 10 showed it |
| The later commits, up to 728cd741 | They only add tests and cases |

A third model made the repairs, which nobody else has read. The model's default plans passed once with them, but reach neither changed condition. Two temporary plans did, and passed once:
a leave after three replaced disks, and a restore after two transfers, of which only the one with a lost exclusion was permitted to be unpublished, and was.

## The most deleted lines since 572c61b2

These are the 20 test files with the most deleted lines, and one that ties, without deleted scripts. The earlier verdicts on them hold.

| File | Verdict |
|---|---|
| `log-v5.digests` | As strict. The log was recorded again, with one more command and none fewer |
| `scan/writers_test.go` | As strict in virtual time, above. A refused mount now fails in CI |
| `scan/renames_test.go` | As strict: the same sizes, rates and assertions in virtual time |
| `protect/compaction_items_test.go` | Stricter: an expected failure now requires the detection of five changes |
| `statcache/cache_test.go` | As strict: a closure became a function. Its new test is above |
| `consensus/snapshot_resume_test.go` | As strict: 12 MiB and three cuts. Its new test needs about 3 s of the 60 s of a real keepalive |
| `scan/writeback_test.go` | Stricter: FUSE and ext4 must be distrusted, and NFS must not. A reused mount number has its own expected failure |
| `federation/claim_tracker_test.go` | An expected failure became a test of the reported gaps. `store/confirmation_test.go` has their effect |
| `system/views_test.go` | Stricter: a restore exempts only the versions that it may have lost, and a successful protect must leave each durable |
| `durability/reused_blocks_test.go` | As strict: a closure became a method. One new test |
| `disk/disk_test.go` | Stricter: two failures must be noticed. A third case asserts the known limit |
| `scan/scan_test.go` | As strict: a helper was split. A refused mount now fails in CI |
| `retention/future_release_test.go` | Stricter: the deletion must follow the third run, and no earlier one |
| `store/confirmation_test.go` | Stricter: an expected failure now counts the withdrawn disks in four states |
| `system/history_test.go` | Stricter: both exemptions apply only to the affected versions or collections |
| `system/invariants_test.go` | Stricter: without a fault a timeout is no refusal, and a fetch's exit code must match its files |
| `system/command_tag_test.go` | Stricter: a tag or freeze that could always fail must now succeed if its items have copies |
| `system/unattended_test.go` | As strict: without a job ID the protect must have failed |
| `system/step_test.go` | Stricter: a usage error fails the run |
| `durabilitytest/prune.go`, `ignored-cancellation.patch` | As strict: an exported name, and new context for the same bug |

With deleted scripts, the first 20 are `log-v5.digests`, `scan/writers_test.go` and these. The reader compared each script's trigger with the tests of the commit that deleted it, by name and journal entry.

| Script | Its test |
|---|---|
| `accepted_writes_cannot_be_repaired_on_ext4` | `TestAdmissionCountsOnlyTheFreeSpaceOfADisk` |
| `restore_of_upgrade_backup_keeps_later_profile` | `TestRestoreOfVersion3EndsALaterLoginOfAnExistingUser` |
| `agent_panics_at_start_on_full_disk` | `TestFailedOpenLeavesNoGoroutine`, `TestFullDiskAtAnyOperationFailsOnlyTheDatabase` |
| `narrowing_exhausts_agent_memory_for_link_chain` | `TestChainThatMeetsAVersionedLinkTwiceIsNotSearchedExponentially` |
| `disk_removal_blocks_local_repair_of_failed_disk` | `TestSchedulerFindsEveryRepairOfAnExhaustiveSearch`, which draws evacuations |
| `repair_does_not_evict_from_full_disks` | `TestGroupsAreEvictedFromFullDisks` |
| `stripe_stays_degraded_after_lowered_pledges` | `TestStripeWithoutATargetIsRewrittenInANarrowerLayout` |
| `dead_store_leaves_lost_group_without_target` | `TestDeadStoreIsNoObstacleToAnExchange` |
| `deep_path_exhausts_agent_descriptors` | `TestDeepPathHoldsNoDescriptorForEachAncestor` |
| `concurrent_jobs_exhaust_agent_memory` | `TestJobWithoutRoomInTheBudgetReadsItsBlocksAgain`: the budget, not the process's memory |
| `protect_makes_nonblocking_open_fail` | Only shortened. `TestNonblockingOpenSucceedsDuringACapture` is an expected failure |
| `cut_link_stalls_snapshot_for_a_minute` | `TestSnapshotResumesBesideItsSilentStream` |
| `automatic_compaction_makes_quota_refuse_protect` | `TestQuotaCountsCompactedDataOnce` |
| `paused_site_does_not_repair_stripe_without_margin` | `TestSchedulerFindsEveryRepairOfAnExhaustiveSearch`, which draws pauses |
| `lookup_returns_older_version_after_failover` | `TestLookupIsNeverOlderThanAnEarlierOneOfItsProfile` |
| `leave_with_stopped_store_blocks_narrowing` | `TestLeaveWaitsForTheDeletionsOfAStoppedStore` |
| `dead_store_counts_as_repair_room` | `TestStoreBeyondItsGracePeriodIsNoRoomForRepair` |
| `fetch_crashes_at_thread_limit` | `TestSharesLeaveHalfOfALowLimit`: the shares, not a fetch under the limit |

## docs/promises.md since 572c61b2

| Change | Verdict |
|---|---|
| A refused write may exit 4 if it needs only nodes that are down | **Weaker** than exit code 6. The write is still refused, but after its timeout. It is the cost of [jobs that outlast an outage](../bugs/jobs/detached_job_fails_permanently_during_site_outage.md) |
| `site leave` waits for its own stores' deletions | It was a new limit, and is now a known issue. So is the leave's wait for `disk remove --erased`, for which the page promises that only narrowings wait |
| Every replica has the text of symbolic links | It was a new limit in the text, and is now a known issue. The product had it already |
| The end of access wins over repeated changes | It was a new limit on this page, and is now a known issue. docs/design/consensus.md had it already |
| A restore's fragments are outside the pledges | The same: two other rows said so |
| Regeneration uses only unchanged blocks | The same for the stored bytes. The former text excluded the whole group |
| Archived files, rewritten stripes, only narrowings wait, no exceptions for refused releases | Stronger |
