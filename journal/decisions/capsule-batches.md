# Checking capsules in batches

**Problem.** Capsules took 84% of the agent's CPU time for tiny files: 25% to make each, and 59% to check it as a holder
would and to open it with the library's arithmetic. No site has a stripe's seed, so the check cannot go.

**Roofline.** A capsule is five fixed-base multiplications, about 1,800 field multiplications of 20 ns on a core whose
sibling thread is busy. That is 36 µs. A check that repeats the multiplications cannot cost less than that.

| Option | µs per capsule, loaded machine | Outcome |
|---|--:|---|
| Before: make, then `IsCapsuleOf` | 100 + 230 | |
| A second table for the check | 100 + 70 (calculated) | Not built: both tables would share the code that could be wrong |
| One random linear equation for 256 capsules | 100 + 15 | Chosen |
| Tables of 5-bit digits, selected as words, in place of `field.Element.Select` | 79 + 15 | Chosen. The selection is still 30% |
| Eight lanes of AVX-512 IFMA | About 10 (calculated) | Not built: it is assembly for secret scalars, outside any library |
| Nonces from subset sums of precomputed points | | Unsound: the reader of a file learns its nonce, and so a sum of the secret set |

The writer knows r and s, so it need not verify a proof. It rebuilds the capsule from the five points, and tests that
the points are the right multiples. With coefficients of 35 bits that is 30 additions for each capsule, and a wrong point
passes with a probability of 2⁻³⁴. The CRC32C that guards the same bytes afterwards has 2⁻³². The new check also
rejects a wrong s, which the old one accepted although regeneration would then have failed.

**Wrong guess.** The first test expected `IsCapsuleOf` to reject rH plus the point of order 2. It accepts that capsule
when the challenge is even, and rightly, since it opens. In the equation, two such errors cancel. Only a systematic fault
makes them, so one random capsule of each batch still takes the old path.

**The rest of the agent's time** was 70 µs for each file of 64 bytes. `hmac.New` took 14 µs in ten calls, and zstd took
10 µs, because every block below 128 bytes has fewer than 128 distinct values. The HMAC is now computed on the stack, and
a short block needs repeated bytes before it is compressed.

**Result.** For 200,000 files the agent's CPU time fell from 85 to 29 s. [Key tables](key-tables.md) then raised it to 35 s.
