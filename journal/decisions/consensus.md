# Consensus: decisions and failures

This entry was written afterwards from the code and its commit messages, by someone other than their
author. Those record no measurements, so it has none. `docs/consensus.md` describes the result.

## A protocol without I/O (9c50407)

The restart rule, reads and membership interact in ways that tests on real processes rarely reach. So
all decisions are in a step-driven type that a seeded simulation can run. It times elections itself,
because the library draws its timeouts from `crypto/rand`, which a seed cannot replay.

## Reads without the library's ReadIndex

ReadIndex goes to the leader, which then asks a majority. Here any replica asks the voters directly, which
takes one round trip. The restart rule uses the same query: both draw conclusions from enough answers to
intersect every majority.

## A mirroring file system

Pebble has no mirror and stops on a log error. The candidates were a mirroring `vfs.FS`, and a mirrored
Raft log with checkpoints. Only the first was built.

## Learners that pull (815b2d5)

With plain learners, a leader sends every index entry to each other site. Index learners now pull
committed entries from a nearby follower, so entries leave the leader once per voter: 6 times instead of
13 with 14 sites. The plain design is the parent of that commit. With 14 sites and 5,000 changes/s
on a loaded machine, three runs each, all cores together used 4.3 to 5.3 CPU cores with plain learners
and 3.5 to 3.9 with pulling ones.

## What failed

| Fault | Found by | Fixed in |
|---|---|---|
| A core whose clock and disk both went back reused a boot number, and received another run's results | Simulation | bf8bca7 |
| A source disk that failed during start-up could take the other mirror with it | Fault injection | bf8bca7 |
| One flipped bit on the disk in use stopped a core for good, although its mirror was intact | | c4a780d |
| Comparing staleness sent lookups to the leader for a moment in every second | | 63fd5ed |
| A candidate never learned the term of recovering voters | Simulation | 94c7aa8 |
| Entries that only learners held set a bound on the log that no voter could meet | Simulation | 94c7aa8 |
| A crash forgot that a voter set had committed | Simulation | 94c7aa8 |

Each of the last three could keep a recovering majority from ever electing a leader.
