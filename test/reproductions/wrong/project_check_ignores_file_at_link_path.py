"""P81: `project check` fails for a regular file that the manifest lacks.

Trigger: the extra file has replaced a symbolic link of the download. With --control it is beside that link.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/notes"]})
        for path, text in {"data/table": "notes"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site02")
        extra_path = output_directory / "survey/data" / ("extra" if IS_CONTROL else "table")
        extra_path.unlink(missing_ok=True)
        extra_path.write_bytes(b"other content")
        result = federation.run_command("project", "check", "study", output_directory, site="site02", check=False)
        check_promise(result.returncode != 0, f"project check exits 0 with other content at data/table: {result.stdout!r}")


run_reproduction(run_scenario)
