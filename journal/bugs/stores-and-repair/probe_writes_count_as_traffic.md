# A test counted a store's disk probes as traffic between sites

**Found by** one failure of `TestOtherSitesSendNoCellForALostDisk` on an overloaded machine: another site's store had
written 329,673 bytes during a local rebuild.

**Cause.** The test reads `wchar`, which includes writes to files. Every 10 s a store writes one cell to each of its
five disks, which is 327,680 bytes. The rebuild usually ends before the second probe.

**Fix.** The test subtracts exactly the probes that inotify reports. Its limit, workload and timing are unchanged. With
a pause of 13 s in the measured interval, the former test fails and the new one passes.
