# Three terabytes

**Question.** Does a federation hold 3 TB, repair a site of it at the links' rate while the main job runs, and return every byte after
the promised failure? One machine has 70 GB of disk. The machines that are available have 24 GB each, so 4.2 TB of fragments and the
room to repair two sites need 252 of them: 18 for each of 14 sites, each with one store and eight agents.

The figures are in [the manual](../../docs/performance/full-size.md). It holds the data and returns it; the repair misses its target.

**The first attempt collapsed.** Each machine was capped at an eighteenth of its site's declared link, and ran two protects. That made 830
reserved stripes and 33 uploads into each store, and one machine had 2,063 connections. Writers gave up on a store after 3 s of
silence and sent its group elsewhere, which added load. The cores shared their capped machines with that traffic, and leaders stepped down. Nothing
was lost, and stripes began to commit within about a minute of the caps' removal, with the same jobs still running. A segment of 60 kB makes the
least window of each connection 40 times too large, so the network was worse than a real one; how much of the collapse that explains is not
known. Nothing limited the uploads that a site admitted, and the timeout of 3 s ignored queueing. [Both have changed](upload-admission.md), but this run has not been repeated.

**The cores were busy.** A profile under load gave 36% of a core's time to decoding the table of sites, which has 2,520 disks: once for each
`GetStripe`, and once for each poll of each store that a protect waits for. Those two now share one table for each log index. That gain is not
measured. Each protect still asks every store that holds any group, here 252.

**The repair ran at 570 MB/s**, after a ramp of 80 s. Each site sent 1.8 to 2.9 Gbit/s, whatever it had declared, with about 320 groups in
progress. The cause is not traced; the slowest declared links and the busy machines are candidates.

**Rebalancing ran beside it all**, at about 130 MB/s, because two sites with slow machines had received fewer groups.

**One slow machine made 104 stripes unreadable for 150 s** in the last step, when 2,390 stripes had no margin and its store stopped answering.
The fetches waited, and then succeeded.

**The repair's limit was too low, by calculation.** A decode reads eight of the nine remaining groups, so a site can be spared only a ninth of the reads, whatever its link. Sites with 90% of 2.7 Gbit/s then hold
the fastest ones near their own rate, which fits the 1.8 to 2.9 Gbit/s that all sent. The sum of the declared rates is a limit only for even links. The ramp is about the 70 s that 320 groups in progress need before the first ends.
