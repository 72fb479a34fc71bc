"""P30, P4: `--snapshot 0` restores each file that the last `protect PROJECT:` reported as saved.

Trigger: a directory is replaced by a symbolic link, and later moved back. The project is updated and protected each time.
With --control, no link takes its place.
"""
from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(5) as federation:
        def protect_project() -> None:
            federation.run_command("project", "add", "study", "survey:", site="site01")
            federation.run_command("protect", "study:", site="site01")

        root = federation.write_files("survey", {"raw/run1": b"first run", "notes": b"notes"})
        scratch_path = federation.data_directory / "scratch"
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        protect_project()
        (root / "raw").rename(scratch_path)
        if not IS_CONTROL:
            (root / "raw").symlink_to(scratch_path)
        protect_project()
        (root / "raw").unlink(missing_ok=True)
        scratch_path.rename(root / "raw")
        (root / "raw/run2").write_bytes(b"second run")
        protect_project()
        protect_project()

        read = federation.run_command("cat", "survey:raw/run1", "--snapshot", 0, site="site01", check=False)
        output_directory = federation.create_output_directory()
        restore = federation.run_command("fetch", "survey:", output_directory, "--snapshot", 0, site="site01", check=False)
        check_promise(
            read.stdout == b"first run",
            f"cat exited with code {read.returncode}: {read.stderr!r}; fetch exited with code {restore.returncode} "
            f"and wrote {sorted(hash_tree(output_directory))}, expected {sorted(hash_tree(root))}")


run_reproduction(run_scenario)
