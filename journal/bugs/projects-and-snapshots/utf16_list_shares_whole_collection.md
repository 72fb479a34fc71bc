# A `--files-from` list with a UTF-16 line and no byte order mark shares the whole collection

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. `project add study --collection survey --files-from list.txt`, where the list is UTF-16
without a byte order mark, or is UTF-8 with an appended UTF-16 line, which is what `>>` of Windows PowerShell 5
should produce (the script writes those bytes itself).

**Expected.** the listed files, or exit code 2 naming the encoding, with no change.

**Got.** "added 3 files", which is the whole collection, and a member reads an unlisted file. The exit code is 3,
for eleven one-character paths; no message names the encoding or the root.

**Runs.** 2 of 2, and once with a list wholly in UTF-16; 1 control passed.

**Cause.** internal/cli/command/filelist.go, `appendListEntries`, splits at NUL, so each character is an
entry. `names.CleanPath` turns the entries "/" and "." into the root, and the unmatched entries fail alone.

**Same mistake elsewhere.** `fetch --files-from` downloads the whole name (seen once). UTF-32 with a byte order mark
(not run).

**Fix.** A list that is separated by NUL is refused if two adjacent entries have one byte each, and one of them is a
slash, a dot or a line end. `find . -print0` still works, because its later entries begin with `./`. Refusing every
"." was rejected for that reason. `project add`, `project remove` and `fetch` share the reader.

**Test.** `TestWideTextWithoutAByteOrderMarkIsRefused`, which fails without the fix, and
`test/reproductions/access/utf16_list_shares_whole_collection.py`.
