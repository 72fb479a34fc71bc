# BibTeX abbreviates a name to invalid UTF-8

**Found by** an independent test (a model): `bibtex_writes_invalid_utf8_initial`. `Zola, Émile` became one byte of `É` in the style `abbrv`.

**Cause.** BibTeX 0.99 abbreviates by bytes, unless the letter is a command in braces. Plain braces do not help.

**Fix.** A person's initials, and the three letters of an `alpha` label, are written as `{\'E}`, or as `{\relax Ł}` without such an accent.

**Test.** `TestBibTeXKeepsNamesWhole`.
