# A snapshot that listed nothing at a saved path

**Found by** seed 6 of the whole-system model, once, on a heavily loaded machine. It is neither reproduced nor explained.

**How it showed.** A collection was transferred and moved, and the metadata was restored from an earlier backup. After another `publish --move`, `protect images:b/f2` exited 0,
and the owner's core restarted. `ls -r --snapshot` of the new snapshot then had no entry at `b/f2` (step 56).

**What is known.** Two reruns of the seed and a replay passed. One rerun had the same commands and exit codes up to that step. The listing is linearizable.
The model accepts its exit code 3 and keeps no output, so the run does not show whether the listing was refused, or the snapshot lacked the file or its copy.

**Next step.** Record the output of that listing in `observeSnapshot`, and repeat the seed under load.
