"""P26, P57: a restore that needs a missing directory of its snapshot names it and fails.

The agent cannot read one directory, so the snapshot records it as missing. The owner restores with `--name '*.csv'`.
With --control the restore has no filter.
"""
from harness import IS_CONTROL, check_promise, drop_permission_overrides, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    drop_permission_overrides()
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"wave1/a.csv": b"a", "wave2/b.csv": b"b"})
        (root / "wave2").chmod(0)
        try:
            federation.run_command("publish", root, "--name", "survey", site="site01", check=False)
            federation.run_command("protect", "survey:", site="site01", check=False)
        finally:
            (root / "wave2").chmod(0o700)
        snapshot = federation.list_rows("snapshot", "list", "survey", site="site01")[-1]
        if snapshot["complete"]:
            raise RuntimeError("the snapshot is complete; expected the directory with mode 0 to be missing")
        output_directory = federation.create_output_directory()
        name_filter = [] if IS_CONTROL else ["--name", "*.csv"]
        restore = federation.run_command("fetch", "survey:", output_directory, "--snapshot", snapshot["id"], *name_filter, site="site01", check=False)
        check_promise(
            restore.returncode != 0 and b"wave2" in restore.stderr,
            f"the restore exited {restore.returncode} with only {sorted(hash_tree(output_directory))} and stderr={restore.stderr!r}",
        )


run_reproduction(run_scenario)
