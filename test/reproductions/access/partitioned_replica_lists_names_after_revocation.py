"""B27, G1, P73 past its stated limit: once `revoke` exits 0, the former member reads nothing of the project.

Trigger: the member's site is cut off from the others before the revocation. With --control, no link is cut.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

# Exceeds the 30 s within which a replica must show a change of a grant.
PROPAGATION_SECONDS = 35


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def is_listed() -> bool:
            return b"participant-17" in federation.run_command("ls", "-r", "study:", "--timeout", "30s", site="site05", check=False).stdout

        federation.run_command("publish", federation.write_files("survey", {"participant-17": b"a"}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site05", site="site01")
        federation.run_command("cat", "study:survey/participant-17", site="site05")
        if not wait_until(is_listed, 30):
            raise RuntimeError("the member lists nothing 30 s after the grant")
        if not IS_CONTROL:
            federation.inject_fault("partition", "site05")
        federation.run_command("revoke", "study", "researcher@site05", site="site01")
        time.sleep(PROPAGATION_SECONDS)
        check_promise(not is_listed(), f"the former member lists the project's files {PROPAGATION_SECONDS} s after revoke")


run_reproduction(run_scenario)
