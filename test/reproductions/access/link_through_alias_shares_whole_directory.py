"""P75, P77, B2: a project grants only its own files, and a file that is added by name brings in no neighbour.

paper/figure.csv links to ../latest/figure.csv, and latest to runs/r1. The owner adds that one file with --links content.
With --control it links to ../runs/r1/figure.csv. A refusal passes.
"""
from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        files = {"paper/text": b"text", "runs/r1/figure.csv": b"figure", "runs/r1/raw/patients.csv": b"confidential"}
        root = federation.write_files("survey", files)
        (root / "latest").symlink_to("runs/r1")
        (root / "paper/figure.csv").symlink_to("../runs/r1/figure.csv" if IS_CONTROL else "../latest/figure.csv")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")

        addition = federation.run_command(
            "project", "add", "study", "survey:paper/figure.csv", "--links", "content", site="site01", check=False
        )

        federation.write_files("survey", {"runs/r1/later.csv": b"written after the addition"})
        federation.run_command("project", "update", "study", site="site01", check=False)
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site02")
        leaked_paths = sorted(set(hash_tree(output_directory)) - {"survey/runs/r1/figure.csv"})
        check_promise(
            not leaked_paths,
            f"project add of one file exited with code {addition.returncode} and stderr {addition.stderr!r}, "
            f"and the member also fetched {leaked_paths}",
        )


run_reproduction(run_scenario)
