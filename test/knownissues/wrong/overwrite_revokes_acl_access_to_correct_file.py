"""Expected: a correct file is skipped. `fetch --overwrite` into the published directory exits 0 without a warning, and lowers the ACL mask of
an unchanged file from 0660 to 0600, so the users whom its ACL names lose access (the lead in leads.md).

Kind: wrong

Trigger: the file is shared by `setfacl -m u:4242:rw` on mode 0600. With --control it is shared by its group bits.

Cause: that of restore_revokes_acl_access_to_existing_directory.py, but for files: hasAttributes in internal/fetch/destination/prepare.go
compares the indexed mode, which has the owning group's bits, with st_mode, which has the mask.
"""
import subprocess

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        root = federation.write_files("lab", {"a.txt": b"content"})
        (root / "a.txt").chmod(0o660 if IS_CONTROL else 0o600)
        if not IS_CONTROL:
            subprocess.run(["setfacl", "-m", "u:4242:rw", root / "a.txt"], check=True)
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("fetch", "lab:", root, "--overwrite", site="site01")
        mode = (root / "a.txt").stat().st_mode & 0o777
        check_promise(mode == 0o660, f"the unchanged file has mode {mode:04o}, expected 0660")


run_reproduction(run_scenario)
