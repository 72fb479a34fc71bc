"""P62, P26: a missing mount never becomes a deletion.

survey/instrument is a mount point whose files are saved. The owner unpublishes the collection. The file system is
unmounted, and the owner publishes the same directory again. `publish` or `protect` must fail and name the mount point,
and a routine prune must keep the only snapshot that has its files.
The control omits `unpublish`.
"""
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else []), sys.executable, *sys.argv, "--in-namespace"])


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "3s"') as federation:
        root = federation.write_files("survey", {"README": b"text"})
        mount_point = root / "instrument"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", mount_point], check=True)
        try:
            federation.write_files("survey", {f"instrument/run{index}": os.urandom(1000) for index in range(20)})
            federation.run_command("publish", root, "--name", "survey", site="site01")
            federation.run_command("protect", "survey:", site="site01")
            if not IS_CONTROL:
                federation.run_command("unpublish", "survey", site="site01")
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)
        publish = federation.run_command("publish", root, "--name", "survey", site="site01", check=False)
        protect = federation.run_command("protect", "survey:", site="site01", check=False)
        print(publish.stdout, publish.stderr, protect.stdout, protect.stderr, sep="\n")
        last_snapshot = federation.list_rows("snapshot", "list", "survey", site="site01")[-1]
        federation.run_command("snapshot", "prune", "survey", "--keep-last", 1, site="site01")

        def count_copies() -> int:
            rows = federation.list_rows("ls", "-r", "--versions", "survey:", site="site01")
            return sum(row["durable"] and row["path"].startswith("instrument/") for row in rows)

        check_promise(
            not wait_until(lambda: count_copies() == 0, 20),
            f"with the mount missing, publish exited with code {publish.returncode} and protect with {protect.returncode}; "
            f"the snapshot has complete={last_snapshot['complete']} and {last_snapshot['file_count']} of 21 files, "
            "and the prune deleted all 20 copies",
        )


run_reproduction(run_scenario)
