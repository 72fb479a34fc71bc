"""B20, P2 past its stated limit: a file with the full margin in `status` survives the loss of two sites and a disk.

Trigger: a sector of a fragment reads as zeros, and no read, `fsck` or scrub has found it. With --control it is intact.
"""
from harness import run_reproduction
from undetected_damage import check_read_after_damage

run_reproduction(lambda: check_read_after_damage(lambda sector: bytes(len(sector))))
