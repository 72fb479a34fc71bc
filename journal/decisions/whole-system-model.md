# A model test of the whole system

**Problem.** Only 2 of 610 recorded bugs were found by the campaign or a simulation. Neither runs `core restore`, links
or `transfer`, and real processes spend most of a fault test waiting for timeouts.

**Result.** [The test](../../docs/testing/model-test.md) finds **2 of 10** undone fixes of [a fresh draw](#general-oracles-and-a-third-draw), and
9 of the 20 that its authors had seen. The target of 7 fresh ones is missed.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How do nodes get the in-memory network? | `host.Host`, passed from `cli.RunOnHost`. Each process has its own, so a fault knows both ends of a connection | A global dialer, as in the first experiment |
| How do tests move to virtual time? | `sim.Backend` beneath the existing `Federation` | A second simulator |
| Several federations at once? | One child process each | Bubbles in one process, not tried: the shared zstd coders hold channels of the first bubble, and a core can call `os.Exit` |
| What does a failed command leave? | Each fact may have its value in any permitted order, and the next step starts from what was observed | Sets of whole states, which partial effects multiply |
| What does rapid generate? | A plan of actions, faults and seeds, valid in every state | `t.Repeat`, whose draws would depend on a state that scheduling changes |

Virtual time is not free: seven sites cost about 0.15 s of CPU per virtual second of a run, and a plan of 60 steps takes 35 to
145 s. The profile is flat; TLS handshakes are 15% of it, and reading state files 10%.

`test/model` stays. It kills real processes, has concurrent readers, and checks modes and files of several blocks.

## Undone fixes

The model was finished before the draw. This gives the 250 candidates, in the order of the draw:

```python
import random, re, subprocess
files = subprocess.getoutput("git ls-tree --name-only 6960906:journal").split()
area = (r"(^|_)(restore|undone|uncommitted|recovered)|(?<!broken_)(?<!slow_)(?<!cut_)(?<!leader_)(?<!learner_)links?(_(?!cut)|\.)|chain|directory_target"
        r"|release(?!d_agent)|unprotect|prune|undo_|(^|_)holds?[_.]|_held|_pin|claims|timed_out|retried_|delayed_|fence(?!d)|supersedes|overrides")
candidates = sorted(name[:-3] for name in files if "_" in name and re.search(area, name))
random.Random(43).shuffle(candidates)
```

The budget was seeds 1 to 24, of 60 steps each. To save CPU time, one binary had all bugs, each behind a switch. The first
ran alone and the others together; for the improved model, 1 and 4 ran together. Each listed seed passes without a bug.

| Draw | Bug | First model | Improved model | It needs |
|--:|---|---|---|---|
| 1 | `restore_revives_revoked_credentials` | **Seed 1** | **Seed 3** and others | |
| 2 | `stalled_pin_overrides_later_protect` | Missed | Missed | Three overlapping commands, and `--snapshot 0`; the model has neither |
| 3 | `interrupted_project_protect_overrides_unprotect` | Missed | Missed | A project with an unsaved duplicate, and a stall at that one proposal |
| 4 | `recovered_stripe_is_never_repaired` | **Seed 5**: `site leave` never ends | **Seed 7**: `disk replace` never ends | |
| 5 | `restored_uncommitted_removal_hides_committed_one` | No equivalent: a restore no longer merges removals | | |
| 6 | `link_to_ancestor_empties_snapshot` | Missed | Missed | Two regions, and a restricted link to the root |
| 7 | `link_target_on_missing_mount_is_skipped` | Missed | Missed | A mount, which the model lacks |
| 8 | `project_narrowing_skips_target_of_replaced_link` | Missed | Missed | A saved link that became a file, in a narrowed project without other links |
| 9 | `absent_link_keeps_protect_from_cancelling_release` | Missed | Missed | A released, restricted link beside an unrestricted file, and no originals |
| 10 | `two_reverted_voters_undo_revocation` | Missed | Missed | Two voters on old images, which the model lacks. The pattern took it for a bug of `--undo`; it still counts |
| 11 | `link_target_protect_splits_unprotect` | Missed | Missed | A check across facts: each copy alone has a value that one order permits |

The first model also raised a false alarm in seed 15, at step 48. That seed and seed 5 ended early, so the other bugs had
slightly less than the budget.

## What the improvement gained

It added a second region, links to the root, links that become files, absent originals, late proposals, and plans that favour a
random quarter of the actions. I expected those inputs to find bugs 3, 6, 8 and 9. They found none: each needs four or five
independent choices to coincide, and 1,440 steps are too few. I did not run the bugs' own tests against the switches, so a
switch may also be weaker than its bug was.

A coarser experiment was more useful. With `commandorder` switched off altogether, only 3 of 12 seeds failed. The histories
showed that the "late request" was often the frame that closes the connection. Counting the writes of one instant as one
request, omitting the last, and letting more clients retry raised that to 5 of 12.

## Focused plans, and a second draw

Focused plans keep to one area, start new names every few steps, and enumerate the opposite commands under each fault. A plan of
200 steps on project links takes 40 s of CPU time, where a general one of 60 takes 50 to 80 s. The oracles now also compare
concurrent commands across facts, follow regions through chains and directories, and require more commands to succeed.

`make undone-fixes` runs patches that undo fixes. The budget is eight plans of the bug's area, about 5 minutes of CPU
time. The machine was overloaded, and the runs were stopped early; the table has the plans that had ended. The patches were not checked
against their bugs' own tests.

The second draw followed the last change of the model. It shuffles the 283 sorted paths of `journal/bugs/{restore,links,copy-lifetime,command-order}`
at cd3c7bc3 with Python's `random.Random(20270110)`. Its first bug was bug 2 above, so these are the next ten. None was skipped.

| Bug | Result | Plans | It needs |
|---|---|--:|---|
| First draw: 3 | **`order` seed 3**: no order explains the copies | 3 | |
| 4 | **`restore` seed 1** | 1 | |
| 6 | **`region-links` seed 2** | 3 | |
| 1 | **`restore` seed 4** | 4 | |
| 2 | Missed | 5 | As above |
| 8 | Missed | 8 | As above |
| 9 | Missed | 8 | As above |
| 11 | Missed | 8 | Its area's budget has only one `order` plan |
| 7, 10 | Stopped, and counted as missed | | Mounts and old images |
| Second draw: `later_tag_serves_withdrawn_link_target` | Missed | 8 | A freeze, a link's removal and a tag, within five steps |
| `status_omits_guest_of_suspended_group` | Missed | 7 | Groups and guests in `restore` plans, and a check of `restore status` |
| `removed_alias_drops_target_of_named_link` | Missed | 8 | An oracle for a named link whose text a chain has pinned |
| `restore_reuses_snapshot_id` | Missed | 6 | A check that no ID is printed for two trees |
| `readmitted_core_exits_after_restore` | Missed | 7 | A join between a backup and its restore |
| `restore_with_shared_blob_blocks_every_protect` | Missed | 7 | Equal content in two unrelated regions |
| `repeated_freeze_accepts_unprotected_files` | Missed | 8 | The postcondition of a repeated tag, and a prompt check of held copies |
| `unresolved_pinned_link_fails_other_files` | Missed | 8 | A check of which files a partly failed protect has saved |
| `restore_revives_credentials_of_undone_restore` | Missed | 6 | Credentials from between two restores, and probes of every old profile |
| `audit_omits_reads_after_restore` | Missed | 6 | A model of `audit` |

The last column comes from reading. Most misses lack an input or an oracle, so more steps would not find them: the wrong guess was
that rare coincidences were the main obstacle.

## General oracles, and a third draw

The model had not seen the copies that `unprotect` released, and raised a false alarm for a file that was added both by name and
with its directory. Both are fixed. The other additions came from the column "It needs" and from the manual:

| Area | Oracles | Inputs |
|---|---|---|
| Restores | Refusals, which credentials work, cancelled releases, suspended changes, `restore status`, `audit`, unique snapshot IDs | Reset replicas as sources, 0 to 2 survivors, destroyed replicas, an absent site, a stale core, joins and other procedures since the backup, undone restores |
| Links | The files that a partly failed protect saves, a reason for each narrower region, mirrors, `project list`, unresolved links | A link that becomes a directory, links and duplicates across regions, a project's path, a lost stat cache |
| Copies | A retention period before each deletion, no copy without a reference, held copies, each snapshot's listing | Unstable files, reverted files, jobs of several collections, a project's retention |
| Order | The last snapshot has the later scan | 13 more commands, and the same command again after an edit |

With cheaper seeds, the plans of CI took 543 s of CPU time against 556 s before, side by side on a loaded machine, in one run. CI keeps
the earlier seeds, which took about a quarter more at other times, so that no seed is chosen by its result. Idle nodes cost most of the time, so the savings are shorter waits.

The model was final before the draw, which continues the second shuffle at its 17th entry; the earlier ones had been read. None was skipped. Each patch
in `test/system/undone/fresh` makes its bug's own test fail. Each miss ran all eight plans, which take 6 to 10 minutes of CPU time.

| Entry | Bug | Result | It needs, by reading |
|--:|---|---|---|
| 17 | `second_restore_transfers_unshared_files` | Missed | A lost project that is created again with fewer files and transferred, and a second restore |
| 18 | `link_through_alias_narrows_whole_directory` | **`region-links` seed 1**: a region without a reason | |
| 19 | `restore_takes_away_site_for_current` | Missed | A stale replica as the only source, while the other cores are stopped and not reset |
| 20 | `restore_readmits_departed_site` | Missed | A site that stays away after its leave, and restores |
| 21 | `delayed_transfer_does_not_fence_later_unprotect` | Missed | Two commands that are both stalled, in different groups |
| 22 | `undone_resharing_stops_key_holders` | Missed | A restore by only some sites, which then reshare the key |
| 23 | `lost_collection_blocks_repair` | Missed | A collection that follows the backup, and groups from different times |
| 24 | `restore_discards_later_replica` | **`restore` seed 6**: a revoked guest returns | |
| 25 | `membership_command_applied_twice` | Missed | `user add` under a fault, and a check of its token |
| 26 | `restore_republishes_later_collection` | Missed | A collection that follows the backup |

Both finds are due to additions. The wrong guess was that oracles were now the obstacle: seven of the eight misses need a state or a fault that no plan
produces, and the eighth a sequence of five steps. Additions that are taken from the last misses mostly find those misses.

| Seen bugs | Result |
|---|---|
| First draw | 1, 4, 6 and 9 are found. 3 was found before and is now missed, in a longer list of `order` steps. 2, 7 and 10 were not run, since their inputs are still absent |
| Second draw | Those of the later tag, the guest, the snapshot ID, the readmitted core and the audit are found |

The nine that are found stay in `test/system/undone/seen`, and the other patches are deleted. These were not checked against their bugs' own tests, so a
miss may be a weak patch. Four misses ran only five plans, because `project-links` seed 3 raised a false alarm: an update also mirrors a directory that is a
link's target, which the model did not expect with `--links keep`. That is fixed.

## Checks that could not fail

A review listed exemptions that could hide a bug. Each stricter check first only logged its violations, over all plans of CI. None showed a bug of the product.

| Before | Now |
|---|---|
| The only job of a project was a usage error | It uses `--detach` and `job wait`, and any usage error fails the test |
| No schedule had a second run | `TestJobPlan` |
| One restore exempted all later copies from the checks of deletion, retention and views | Only contents that existed at that restore. That is still more than the lost stripes, and any number of unreadable stripes passes then |
| A faulted protect forgot the deletion times in every collection | Only in its own |
| The exit codes of a fetch, and of a protect or unprotect that leaves a file out, were not checked | They must agree with the files and copies |
| A tag, a freeze and `--undo` could always fail | Only for a reason that the model has |
| A timeout counted as a refusal | Only during a fault |
| An absent site skipped all checks of health | Only those of degraded and unconfirmed stripes |
| Three general seeds, and five voters after a restore | Six, and seven |

Seed 11 fails for another reason. A collection moves to another agent and back, an older backup is restored, and that restore is undone. The
confirmation then asks for a new `publish`, which the model does not expect.

## Found in the product

- After a mistaken restore was undone, [an agent kept its refusal](../bugs/restore/undone_restore_keeps_refused_registration.md), and
  [a readmitted site's restore elected no leader](../bugs/restore/restore_at_readmitted_site_never_leads.md). Both are fixed.
- Repair found no target although one was legal. Seed 28 left `site leave` waiting in 4 of 9 runs. After a restore, a pending
  narrowing excluded the only free partner. The planner listed only that partner, since it prefers any to the owner's site, and the
  scheduler then dropped it. The planner now gets the exclusion (`TestRepairUsesTheOwnersSiteIfARestoredRuleExcludesEveryFreePartner`).
  For a site that such a rule excludes, `status` still gives a wrong reason.
- Shared network calls in the fetch, the agent, the store and the core waited on `sync.Once`, which stops virtual time.
- A node that never served, such as that of `core restore`, leaked the workers of its gRPC servers.
- A restore can repeat a restriction that has since ended. The second restore of one backup disables a user who was enabled in
  between, and a restore unpublishes a collection that was published again and transferred. Both fail safe, and the model allows them.
