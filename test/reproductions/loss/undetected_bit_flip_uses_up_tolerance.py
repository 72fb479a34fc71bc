"""B20, B21, P132: a file whose stripe has the full margin in `status` survives the loss of two sites and a disk.

Trigger: one bit of a fragment has flipped, and no read, `fsck` or scrub has found it. With --control, no bit flips.
"""
from harness import run_reproduction
from undetected_damage import check_read_after_damage

run_reproduction(lambda: check_read_after_damage(lambda sector: bytes([sector[0] ^ 1]) + sector[1:]))
