"""Expected: sharing a selection shares no file that its
listing did not show.

Kind: access

Trigger: a program writes results/names.csv, and appends to it every 0.5 s. The index omits such a file until 2 to 3 s after its last
change (docs/reference/agent.md). The program exits, the owner lists results/, which shows only table.csv, and shares that directory. The
member reads names.csv. For a file that another NFS or Lustre client writes, the window is rescan_interval, 10 minutes.
With --control the last write follows the listing, and the form is refused.

Cause: checkReviewTime (internal/server/core/catalog/projects/review.go) compares mtimes with the time of the page, but showDirectory
lists the index without a scan, and the addition scans first. Fix: bind the form to the listing's index position. That also covers
the file that is moved in with an old mtime.
"""
import time

from _access import ConsoleSession, FormParser, find_form
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, READER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/table.csv": b"anonymized\n"})
        for arguments in (
            ("publish", root, "--name", "survey"),
            ("project", "create", "study"),
            ("grant", "study", federation.sites[READER_SITE]["user"]),
        ):
            federation.run_command(*arguments, site=OWNER_SITE)
        session = ConsoleSession(federation, OWNER_SITE)

        def append_row() -> None:
            with open(root / "results/names.csv", "ab") as file:
                file.write(b"name of a patient\n")

        for _ in range(6):
            time.sleep(0.5)
            append_row()
        page = session.send_request("/_console/browse/survey?path=results")[1]
        assert "table.csv" in page and "names.csv" not in page, "the listing must show only table.csv"
        if IS_CONTROL:
            time.sleep(0.1)
            append_row()
        time.sleep(5)

        parser = FormParser()
        parser.feed(page)
        listing_form = next(form for form in parser.forms if "/select/" in form.action)
        form = find_form(session.submit_form(listing_form, item="results")[1], "add")
        project_option = next(value for value in form.option_values if value.startswith("study:"))
        status, _ = session.submit_form(form, project=project_option, links="refuse")
        result = federation.run_command("cat", "study:survey/results/names.csv", site=READER_SITE, check=False)
        check_promise(result.returncode != 0, f"the form (status {status}) shared names.csv, which its listing did not show")


run_reproduction(run_scenario)
