"""Expected: a citation never leads to other files, and a tag never moves. A deleted tag's name must not return with a symbolic link that
leads to another file.

Kind: wrong

Trigger: A tag has `result.csv -> runs/1.csv`, as in a git-annex dataset or with a link `latest`. The owner deletes the tag, redirects
the link to another file of the project, updates, and creates the tag again. That succeeds with the cited manifest hash. A download of
the cited tag now has other bytes at `result.csv`, and passes `project check`. The control changes a regular file instead, and the name
is refused.

Cause: `reserveTagName` and `checkTagName` (internal/state/access/sharing/deleted_tag.go) compare only the manifest hash, which
`inspectVersion` (internal/server/core/catalog/projects/hold_attempt.go) computes from the regular files (inferred). Fix: store and
compare a second hash that also covers the symbolic links.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:

        def fetch_result() -> bytes:
            output_directory = federation.create_output_directory()
            federation.run_command("fetch", "study:", output_directory, "--tag", "v1", site=OWNER_SITE)
            federation.run_command("project", "check", "study", output_directory, "--tag", "v1", site=OWNER_SITE)
            return (output_directory / "survey/result.csv").read_bytes()

        root = federation.write_files("survey", {"runs/1.csv": b"p = 0.04\n", "runs/2.csv": b"p = 0.31\n"})
        (root / "result.csv").symlink_to("runs/1.csv")
        for arguments in (
            ("publish", root, "--name", "survey"),
            ("project", "create", "study"),
            ("project", "add", "study", "survey:"),
            ("protect", "study:"),
            ("project", "tag", "study", "v1"),
        ):
            federation.run_command(*arguments, site=OWNER_SITE)
        cited_content = fetch_result()

        federation.run_command("project", "tag", "study", "v1", "--delete", site=OWNER_SITE)
        if IS_CONTROL:
            (root / "runs/1.csv").write_bytes(b"p = 0.31\n")
        else:
            (root / "result.csv").unlink()
            (root / "result.csv").symlink_to("runs/2.csv")
        federation.run_command("project", "update", "study", site=OWNER_SITE)
        federation.run_command("protect", "study:", site=OWNER_SITE)
        if federation.run_command("project", "tag", "study", "v1", site=OWNER_SITE, check=False).returncode:
            return
        content = fetch_result()
        check_promise(content == cited_content, f"result.csv of tag v1 was {cited_content!r} when it was cited, and is now {content!r}")


run_reproduction(run_scenario)
