# An index that exceeds the memory

**Question.** Do 900 million entries work with memory for a quarter of the index? The targets are 20,000 lookups/s with a
p99 under 5 ms, for uniform and skewed keys, during 5,000 changes/s, and a restart in 10 s. The largest index so far had
50 million entries, and fitted the page cache. The development machine shares its disk and its cores with other
work, so its latencies would mean nothing: the run needs a machine of its own.
