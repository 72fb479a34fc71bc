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
interrupted verification starts again. An absent duplicate is still copied from the first file with its content, even if
it has a durable copy of its own. A present one is skipped only if it shares that file's copy.

A tester (a model) showed that such a fetch therefore exits 0 although a duplicate's own copy is unreadable, and that a receipt of any
age is trusted. Reading each duplicate's copy, and expiring receipts after seven days, both worked. Neither was kept, because each
contradicts the promise that duplicates and verified blocks are transferred once. The delivered bytes are right in both cases.
