"""P30, P156: `protect PROJECT:` names each file of another owner that lacks a copy.

Trigger: the other owner releases the copy while the caller's file is being uploaded, so the project is never saved
whole. With --control, that happens before the command starts.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        for name, site, size in (("own", "site01", 8 << 20), ("foreign", "site02", 100)):
            federation.run_command("publish", federation.write_files(name, {"table": os.urandom(size)}), "--name", name, site=site)
            federation.run_command("project", "add", "study", f"{name}:table", site=site)
        federation.run_command("protect", "foreign:", site="site02")
        federation.inject_fault("set-link", "site01", 16)
        if IS_CONTROL:
            federation.run_command("unprotect", "foreign:", site="site02")

        def has_reservation() -> bool:
            return any(row["state"] == "reserved" for row in federation.list_rows("stripe", "list", "--reserved", site="site02", role="admin"))

        with federation.start_command("protect", "study:", site="site01") as protect:
            assert wait_until(has_reservation, 30, 0.1), "the upload did not begin"
            federation.run_command("unprotect", "foreign:", site="site02")
            assert has_reservation(), "the upload ended before the release"
            output = b"".join(protect.communicate(timeout=120))
        check_promise(
            protect.returncode != 0 and b"foreign/table" in output,
            f"foreign/table was released before own/table was saved, but protect exited with code {protect.returncode}: {output!r}")


run_reproduction(run_scenario)
