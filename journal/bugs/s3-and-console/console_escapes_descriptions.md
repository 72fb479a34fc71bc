# The console escapes soft hyphens, tabs and joiners in descriptions

**Found by** an independent test of the console (a model).

**How it showed.** About, Search, BibTeX and DataCite had `\u00ad`, unlike `project cite`.

**Cause.** Descriptions were escaped like file names.

**Fix.** They are shown as they are. The log refuses their control characters, and each has its own block or `bdi` element.

**Test.** `TestDescriptionKeepsItsInvisibleCharacters`.
