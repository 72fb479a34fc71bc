# `search` misses letters with a stroke

**Found by** an independent test (a model): `search_misses_letters_with_stroke`. `Tromso` did not find `Tromsø`.

**Cause.** Folding removed the combining marks of NFKD, and these letters have no decomposition.

**Fix.** A table spells them, and typographic quotes and dashes, in ASCII. Soft hyphens and other format characters are dropped.

**Test.** `TestFoldTextCoversLettersWithoutADecomposition`.
