"""P31: `snapshot prune --keep-last 3` keeps the last three snapshots, each from a protect that exited with code 0.

An earlier protect could not read a file in another directory. With --control that file is readable.
"""
from harness import IS_CONTROL, check_promise, drop_permission_overrides, run_reproduction, start_federation


def run_scenario() -> None:
    drop_permission_overrides()
    with start_federation() as federation:
        root = federation.write_files("survey", {"results/table": b"0", "private/key": b"key"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        if not IS_CONTROL:
            (root / "private/key").chmod(0)
        federation.run_command("protect", "survey:", site="site01", check=IS_CONTROL)
        snapshot_ids = []
        for number in range(1, 5):
            federation.write_files("survey", {"results/table": b"row\n" * number})
            snapshot_ids.append(federation.run_json("protect", "survey:results", site="site01")["snapshot_id"])

        federation.run_command("snapshot", "prune", "survey", "--keep-last", 3, site="site01")

        kept_ids = [row["id"] for row in federation.list_rows("snapshot", "list", "survey", site="site01")]
        check_promise(kept_ids == snapshot_ids[-3:], f"expected snapshots {snapshot_ids[-3:]}, actual {kept_ids}")


run_reproduction(run_scenario)
