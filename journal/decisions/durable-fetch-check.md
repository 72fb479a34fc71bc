# `fetch --source durable` reads the copies of files that are present

**Problem.** Users run it onto their originals before they delete them. It hashed the originals, read no fragment, and
exited 0. A partial file from the origin was resumed likewise. But a repeated fetch must transfer only missing blocks.

| Option | Result |
|---|---|
| Always read every block | An interrupted restore starts again. Rejected |
| Mark delivered files with an extended attribute | exFAT and many NFS servers have none, and the mark would still count years later. Rejected |
| A temporary file of receipts | Chosen |

A durable fetch appends 8 bytes for each block that it writes to one `.fedstore-*.partial` in the output directory. A
receipt covers the path, the hash, the location of the copy and the block's index. A block is skipped only if it is
present and has a receipt. The file is removed when the fetch reaches its end, unless a source was unavailable. It is not
synced, because a lost receipt costs one transfer.

A file that is only verified gets no receipt. So the copy of an original is always read by the run that exits 0, and an
interrupted verification starts again.

At first an absent duplicate was still copied from the first file with its content, and a receipt of any age was trusted, so that
duplicates and verified blocks were transferred once. [Both were changed](../bugs/fetch/durable_fetch_accepts_lost_copy_of_duplicate.md),
because users delete originals on this command's result.
