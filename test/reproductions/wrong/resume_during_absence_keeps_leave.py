"""P118, P156: `site resume` cancels a leave, also during a maintenance window.

`site leave` cannot finish during the window and exits with code 4. `site resume` exits with code 0, so the site must stay.
With --control, no window is booked.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

DEPARTURE_TIMEOUT_SECONDS = 50


def run_scenario() -> None:
    with start_federation() as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(3000)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        site = federation.list_rows("stripe", "list", site="site01", role="admin")[0]["fragments"][0]["site"]
        if not IS_CONTROL:
            federation.run_command("site", "away", site, "--for", "1h", site=site, role="admin")
        leave = federation.run_command("site", "leave", site, "--timeout", "2s", site=site, role="admin", check=False)
        assert leave.returncode == 4, leave
        resumption = federation.run_command("site", "resume", site, site=site, role="admin")

        def has_left() -> bool:
            return any(row["name"] == site and row["state"] == "lost" for row in federation.list_rows("site", "list", site="site01", role="admin"))

        is_gone = wait_until(has_left, DEPARTURE_TIMEOUT_SECONDS, 2)
        repetition = federation.run_command("site", "resume", site, site=site, role="admin", check=False)
        check_promise(
            not is_gone,
            f"site resume exited with code 0 and printed {resumption.stdout + resumption.stderr!r}, but {site} left; "
            f"another site resume exited with code {repetition.returncode}: {repetition.stderr[-250:]!r}")


run_reproduction(run_scenario)
