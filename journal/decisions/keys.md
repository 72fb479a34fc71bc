# Keys: capsule cost, wrong partials and resharing

All timings are from a 32-core AMD EPYC VM shared with other builds (load average up to 42).

## Cost of a capsule

Every protected file needs one TDH2 capsule, and a whole small-file protect should cost about
150 µs of CPU. Written with the library's general routines, the capsule alone took 163–292 µs:
three of its five multiplications have no precomputed table, and each encoding inverts.

Median and range of nine alternating runs, in µs per capsule, at 5 of 14:

| Design | Wrap | Verify | Partial | Combine |
|---|---|---|---|---|
| Library routines only (27 runs) | 240 (163–292) | not measured | not measured | not measured |
| **Tables on the library's field API, one inversion per batch** | 82 (61–104) | 100 (74–127) | 54 (42–70) | 41 (29–52) |
| The same, selecting among packed words | 80 (60–103) | 81 (72–124) | 54 (40–70) | 36 (29–53) |
| Own AVX-512 IFMA assembly, eight lanes | 24 (16–29) | 17 (12–22) | 6.4 (5.1–9.0) | 12 (8.8–15) |

The tables and the shared inversion were not measured separately. I guessed that constant-time
table selection was a large part of the wrap and that packed words would save a quarter. The best
runs differ by 2%, so that change was dropped without a commit.

The assembly (a487166) put the five multiplications of one capsule in one vector, and matched the
library in property tests. With it, 100,000 file keys took 2.0–2.2 s instead of 5.9–7.2 s, and the
benchmark process used 25–26 CPU-seconds instead of 106–110, making the capsules included. It was
removed (4cff387): it is unaudited code on secret scalars, it needs a portable twin, and the tables
meet the budget. The price is 58 µs per protected file.

Two choices shorten multiplications without new field code. The proof's challenge has 128 bits,
which halves a verifier's doublings and pays for the tag below. And holders divide their shares by
(n−1)!, which turns every quorum's Lagrange coefficients into small integers. The alternative, in
which holders apply the coefficients of a named quorum, is as cheap, but one slow holder wastes the
work of the other four.

## Finding a wrong partial

A failed GCM tag cannot tell a wrong key from a corrupt fragment, and appears far from the code that
could ask another holder. So the capsule has a 16-byte tag of the shared point, and the key client
never returns a wrong key. After a mismatch it asks for proofs. Trying subsets instead needs no
proofs, but is exponential in the number of wrong holders.

## Resharing

- **Deals to long-term keys** would let an absent site compute its share later. But the log, which
  every site has, plus a leaked long-term key would give that site's share of every epoch. Session
  keys live in memory instead, and a restart abandons the attempt.
- **Retrying on a timer** while a holder is away would write attempts to the log for a day. The join
  phase has no timeout instead, and new sites join the open attempt. In one start of the simulator,
  with the other sites' cores down so that one core served all 14 gateways, five epochs (7, 8, 10,
  13 and 14 holders) were activated within 1.0 s of the first.
- **Waiting for every site** would let one admitted site that never starts block key generation.
  Only sites that have a share are mandatory, since only they lose something on activation.
- **Dropping lost holders at once** could turn 5 of 14 into 5 of 5, although lost sites may return.
  Such a resharing needs threshold + 2 sites.
- **Kyber's justification phase** publishes shares. Sites are trusted to run the protocol, so a
  complaint abandons the attempt.

The seeded simulation first injected faults for 2,500 steps. Its coverage assertion showed that
only one or two epochs were activated in that time, so it now injects them until five have been.
