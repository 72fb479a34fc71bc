"""Expected: `fetch lab:runs/2025 /data/lab` "brings the files back", and leaves what is already correct as it is. It exits 0 without
a warning, and clears the ACL mask of the existing, unchanged parent directory `runs`. Every user whom its ACL names loses access to all
other runs in the owner's live data, and no copy has the ACL.

Kind: other

Trigger: `runs` is shared by an ACL (`setfacl -m u:4242:rwx` on mode 0700), as on many lab servers. One run is archived, deleted and fetched
as the guide says. With --control `runs` is shared by its group bits. Needs a temporary directory with ACLs.

Cause: (inferred) the index has "the owning group's permissions, not the ACL's mask" (docs/reference/agent.md), here 0700. The fetch compares
that with st_mode, 0770, whose group bits are the mask, and restricts the directory with chmod (internal/fetch/destination). Fix to try:
compute an existing entry's mode as the agent does, and skip the chmod if that is equal.
"""
import os
import shutil
import stat
import struct

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

UNDEFINED_ID, COLLEAGUE_ID = 0xFFFFFFFF, 4242
# user::rwx user:4242:rwx group::--- mask::rwx other::---, in the format of system.posix_acl_access.
ACL_ENTRIES = [(0x01, 7, UNDEFINED_ID), (0x02, 7, COLLEAGUE_ID), (0x04, 0, UNDEFINED_ID), (0x10, 7, UNDEFINED_ID), (0x20, 0, UNDEFINED_ID)]


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("lab", {"runs/2025/result.csv": b"1,2,3\n", "runs/2026/result.csv": b"4,5,6\n"})
        directory = root / "runs"
        directory.chmod(0o2770)
        if not IS_CONTROL:
            os.setxattr(directory, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES))
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("archive", "lab:runs/2025", site="site01")
        shutil.rmtree(directory / "2025")
        federation.run_command("publish", root, "--name", "lab", site="site01")

        expected_mode = stat.S_IMODE(directory.stat().st_mode)
        result = federation.run_command("fetch", "lab:runs/2025", root, site="site01", check=IS_CONTROL)
        mode = stat.S_IMODE(directory.stat().st_mode)
        check_promise(
            mode == expected_mode,
            f"fetch exited with code {result.returncode} and standard error {result.stderr!r}, and changed the mode of runs, "
            f"whose group bits are its ACL mask, from {expected_mode:o} to {mode:o}",
        )


run_reproduction(run_scenario)
