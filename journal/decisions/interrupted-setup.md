# Repeating an interrupted `init` or `site join`

**Problem.** Both refused disks on which their own killed run had left anything.

`site join` already resumed from its saved authority, so it only has to ignore empty directories and temporary files.

`init` draws a new federation ID and labels the disks with it, so it needs `pending-init.json` on the first metadata disk.
Erasing whenever that file exists was rejected: after a late interruption the nodes can be started and used. The file
therefore records when the replica exists, before any node has credentials. Until then a repetition erases, and from then
on it only completes the installation. Both need the same disks, and the second the same arguments.

`login` and `agent enroll` save their key before the request and require no empty directory, so they needed no change.
