# One disk that is newer than the others destroys a site's keys

**Found by** an independent test of the fixes to sealing (a model). cbb6760 has it for gateways, and
[the sealing of cores and stores](discarded_disk_acts_as_core.md) extended it to those.

**How it showed.** A site returned to an image, except for a disk that was added after it. Its nodes then exited with "it is
sealed", for good. So did a gateway that had briefly lost all but one of its disks, and had given shares of a new key to the
empty mount points.

**Cause.** A read or a repair copied the newest record over all others before opening it. Its key had only one share.

**Fix.** The newest record that can be opened wins, and a record that cannot be opened is never copied. What was written only
under the lost key is gone, as after any return to an image.

**Tests.** `TestNewerRecordWithOneShareReplacesNoOther`, and in `test/reproductions/loss`,
`later_disk_destroys_keys_of_image.py` and `brief_disk_absence_destroys_gateway_keys.py`.
