# Three terabytes

**Question.** Does a federation hold 3 TB, repair a site of it at the links' rate while the main job runs, and return every byte after
the promised failure? One machine has 70 GB of disk. The machines that are available have 24 GB each, so 4.2 TB of fragments and the
room to repair two sites need 252 of them: 18 for each of 14 sites, each with one store and eight agents.
