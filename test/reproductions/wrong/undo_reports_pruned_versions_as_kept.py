"""P32, P156: the versions that `unprotect --undo` reports as kept are not deleted.

The owner prunes by mistake and runs `unprotect --undo`. With --control the mistake is an `unprotect`.
A failure, a warning, or a count that omits the pruned version passes.
"""
import json
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

RETENTION_SECONDS = 8


def run_scenario() -> None:
    with start_federation(settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        root = federation.write_files("survey", {"table": b"first"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"table": b"second"})
        federation.run_command("protect", "survey:", site="site01")
        mistake = ["unprotect", "survey:"] if IS_CONTROL else ["snapshot", "prune", "survey", "--keep-last", "1"]
        federation.run_command(*mistake, site="site01")

        undo = federation.run_command("unprotect", "survey:", "--undo", "--json", site="site01", check=False)

        if undo.returncode != 0 or undo.stderr:
            return
        time.sleep(RETENTION_SECONDS + 2)
        federation.run_command("compact", "survey", site="site01")
        kept_count = json.loads(undo.stdout)["file_count"]
        durable_count = sum(row["durable"] for row in federation.list_rows("ls", "survey:", "--versions", site="site01"))
        check_promise(
            durable_count >= kept_count,
            f"unprotect --undo exited with code 0 and kept {kept_count} file versions, but {durable_count} outlived the retention period",
        )


run_reproduction(run_scenario)
