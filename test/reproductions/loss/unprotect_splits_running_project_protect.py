"""P30, P33, P156: an `unprotect` and a concurrent `protect PROJECT:` end as if one had run first, or one of them fails.

No fault is needed. The project has a saved file and a new large one, which `protect PROJECT:` uploads over a slow link. Meanwhile
`unprotect` of the whole collection exits with code 0. If the protect then exits with code 0 too, both files must be kept, or neither.

With --control the protect names the collection.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

RETENTION_SECONDS = 5


def run_scenario() -> None:
    with start_federation(settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        federation.run_command("publish", federation.write_files("survey", {"earlier": b"results"}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        target = "survey:" if IS_CONTROL else "study:"
        federation.run_command("protect", target, site="site01")
        federation.write_files("survey", {"later": os.urandom(20_000_000)})
        federation.run_command("project", "update", "study", site="site01")
        federation.inject_fault("set-link", "site01", 30)

        with federation.start_command("protect", target, site="site01") as protect:
            time.sleep(3)
            federation.run_command("unprotect", "survey:", site="site01")
            if protect.poll() is not None:
                raise RuntimeError(f"protect ended before unprotect, with code {protect.returncode}")
            protect.communicate(timeout=120)
        federation.inject_fault("set-link", "site01", 1000)
        time.sleep(RETENTION_SECONDS + 7)

        exit_codes = {
            path: federation.run_command("cat", f"study:survey/{path}", "--source", "durable", site="site01", check=False).returncode
            for path in ("earlier", "later")
        }
        print(f"protect exited with code {protect.returncode}")
        check_promise(
            protect.returncode != 0 or len(set(exit_codes.values())) == 1,
            f"unprotect and then protect exited with code 0, but the durable reads exit with the codes {exit_codes}",
        )


run_reproduction(run_scenario)
