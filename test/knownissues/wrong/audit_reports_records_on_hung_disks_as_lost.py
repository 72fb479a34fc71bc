"""Expected: `audit` exits 4 naming a site that cannot answer, and 5 only if records are lost. A paused disk may cost time, but not a right answer.

Kind: wrong

Trigger: both metadata disks of one core hang for a while, as behind one controller. `audit` exits 5 with "is lost, damaged or archived: 0 disks have it".
Once the disks respond, it exits 0 with every record. Needs bindfs and a mount namespace.

Cause: `ListFiles` in internal/base/mirrorlog discards the error of a hung disk, and `Log.Scan` in internal/server/core/audit returns `errcode.Corrupt` for a segment
without copies. Pass `diskguard.ErrHung` on, and return `errcode.Unavailable` for it.
"""

import signal

from _core import enter_mount_namespace, get_error_text, serve_metadata_disks, try_command, wait_for_voters
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=3) as federation, serve_metadata_disks(federation, "site03") as disk_servers:
        wait_for_voters(federation, list(federation.sites))
        root = federation.write_files("survey", {"table.csv": b"content\n"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:table.csv", site="site01")
        federation.run_command("grant", "study", "researcher@site03", site="site01")
        federation.run_command("cat", "study:survey/table.csv", site="site03")
        federation.run_command("audit", "study", site="site01")

        if not IS_CONTROL:
            for server in disk_servers:
                server.send_signal(signal.SIGSTOP)
        try_command(federation, "cat", "study:survey/table.csv", site="site03", timeout="30s")
        result = try_command(federation, "audit", "study", site="site01", timeout="30s")
        for server in disk_servers:
            server.send_signal(signal.SIGCONT)
        is_complete = wait_until(lambda: try_command(federation, "audit", "study", site="site01").returncode == 0, 60)
        check_promise(is_complete, "audit still fails 60 s after the disks responded again")
        check_promise(result.returncode != 5, f"no record was lost, but audit exited 5: {get_error_text(result)}")


enter_mount_namespace()
run_reproduction(run_scenario)
