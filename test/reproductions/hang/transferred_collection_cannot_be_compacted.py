"""P34, P37: after its retention period, `compact` leaves no fragment of a released file.

Trigger: the file shares a stripe with another, and its collection has been transferred. With --control, it has not.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "1s"') as federation:
        root = federation.write_files("survey", {name: os.urandom(300_000) for name in ("kept", "released")})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        fragment_paths = list(federation.sim_directory.glob("sites/*/disk*/fragments/*/*"))
        owner_site = "site01" if IS_CONTROL else "site02"
        if not IS_CONTROL:
            federation.run_command("transfer", "survey", "researcher@site02", site="site01")
        publish = federation.run_command("publish", root, "--name", "survey", site=owner_site, check=False)
        federation.run_command("unprotect", "survey:released", site=owner_site)
        if not wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site=owner_site), 60):
            raise RuntimeError("the released copy is still listed after 60 s")
        compact = federation.run_command("compact", "survey", site=owner_site, check=False)
        remaining_count = sum(path.exists() for path in fragment_paths)
        check_promise(
            fragment_paths and remaining_count == 0,
            f"{remaining_count} of {len(fragment_paths)} fragments remain; publish exited with code {publish.returncode}, "
            f"and compact with code {compact.returncode}: {compact.stderr[-250:]!r}")


run_reproduction(run_scenario)
