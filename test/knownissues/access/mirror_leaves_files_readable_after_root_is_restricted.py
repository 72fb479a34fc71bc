"""Expected: the output directory either gets the mode of the collection's root, or "the entries
in it lose the access that the collection's root does not give". After `chmod 700` of the root, a refresh exits 0 and does neither for the
mirror's own top-level files: the directory stays 0755 and they stay 0644, so every local user still reads them. A first mirror of the same
source is private. Conversely, a file that is written meanwhile keeps 0600 after the root returns to 0755 (the lead on modes in leads.md).

Kind: access

Trigger: the owner restricts the root between two refreshes. With --control the root has mode 0700 from the start.

Cause: adoptTop in internal/fetch/destination/tree.go takes a directory that holds only the mirror for one with other uses, because it is not
empty and its mode differs, and sets clearedChildBits. hasChangedAttributes (mirror.go) compares only the indexed modes, so present files
never get those bits cleared, or restored. Fix to try: record the applied mode, or that the mirror owns the output directory.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        root, mirror = federation.write_files("survey", {"patients.csv": b"private", "raw/a": b"a"}), federation.work_directory / "mirror"
        (root / "patients.csv").chmod(0o644)
        for root_mode in (0o700 if IS_CONTROL else 0o755, 0o700):
            root.chmod(root_mode)
            federation.run_command("publish", root, "--name", "survey", site="site01")
            federation.run_command("fetch", "survey:", mirror, "--mirror", site="site01")
        directory_mode, file_mode = mirror.stat().st_mode & 0o777, (mirror / "patients.csv").stat().st_mode & 0o777
        check_promise(
            not (directory_mode & 0o001 and file_mode & 0o004),
            f"the source's root has mode 0700, but the mirror has {directory_mode:04o} and its patients.csv {file_mode:04o}",
        )


run_reproduction(run_scenario)
