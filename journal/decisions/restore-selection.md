# A restore selects whole groups

**Problem.** A restore took a backup, and merged what survivors knew into it field by field. Each restriction needed a rule for each shape
of history: a later replica, a deposed leader, a second restore, an undone one. That caused 58 of the last 200 bugs. It also discarded later
copies although a replica had them, unless the administrator chose that replica.

| Option | Verdict |
|---|---|
| More merge rules | Each new field needs one, and a bounded directory can never list every withdrawal |
| One source for all groups, as etcd's `--force-new-cluster` | The groups have different leaders, so after a partial partition no replica is the latest in all ten |
| Each group's latest state among all survivors | After a divergence, the wrong side is often the later one. After a mistaken restore, so is the wrong history |
| The latest among those that agree with the administrator's source, and a suspension | Chosen |

## What "agree" can mean

Two states of one lineage can be compared only at equal indexes, by their running hashes, or refuted by terms that fall while indexes rise.
Replicas keep too few hashes to check a day-old backup against them. So a recorded mismatch at any survivor turns selection off. So does a
running core whose recent hashes contradict a source. Any other divergence is not detected; the runbook passes `--source-only` for that case.

## What "committed" can mean

A killed replica's stored commit index is written only with its next entry, so it usually precedes the last acknowledged command. Cutting
the log there would lose exactly the last revocation or snapshot. The whole log is therefore applied, which is what a new leader would do,
unless some node knows a commit in a later term. Only then does the log end at its commit index. That replaced 112 lines which discounted
indexes and searched for uncommitted changes. A running core offers its log by the same rule.

## Groups of different times

Selection can combine an `access` group with a `durability` group or shard that is ahead of it or behind it.

| Case | Rule |
|---|---|
| A shard lacks a project's position | Refused |
| A shard has entries that the collection excludes | They are deleted |
| A shard has a higher incarnation or move count | It is lowered, or the shard would reject the agent for ever |
| `durability` has holds without a tag | Their copies are pinned |
| `access` has a tag without holds | No copy is deleted until the holds are complete, as before |

These checks read several groups, so all groups are installed before any is adapted. The cost is that a refusal comes after the copy.

## What is still merged

Expulsions, authorities, revocations, disabled users and transfers decide who may confirm. A merged revocation gets the restore's first index
as its generation, which made the separate rules for undone histories unnecessary. Three further things stayed:

- Addresses, without which the cores do not find each other.
- Completed leaves. A site that has left could otherwise restore, or confirm itself, without the approvals that a return needs.
- Unpublications. They share the directory's list and its code with transfers. An owner who had unpublished while the agent was down would
  otherwise publish again by accepting the defaults.

Pledges, rates, absences, declared losses and contributors' withdrawals are no longer taken from cached directories, and nothing else is
taken from a replica of another history. Grants are suspended instead of revoked. Revoking them whenever the state is not provably current
was considered: the loss of a majority is never provable, and the readers of a lost site's projects would have nobody to grant again.

**A wrong guess.** Recording each collection's own region seemed to serve only the merged region rules. The rules that an agent repeats need it
too: without it, a site that joined only the inner region made every later `protect` exit 6.
