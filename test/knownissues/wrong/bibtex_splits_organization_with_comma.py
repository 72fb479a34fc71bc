"""A BibTeX citation keeps an organization's name whole, or `project describe` warns that it takes the name for a person.
Kind: wrong
Trigger: the creator is 'Valley University, Department of Biology', which BibTeX reads as family name and given names. With --control the name has no comma.
Cause: formatBibTeX in client/citation.go takes every name with one comma for a person, and no flag marks an organization (inferred).
"""
import re

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    organization = "Valley University" if IS_CONTROL else "Valley University, Department of Biology"
    with start_federation() as federation:
        root = federation.write_files("survey", {"values.csv": b"1,2\n"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("project", "tag", "study", "v1", "--allow-unprotected", site="site01")
        # A fix may add a flag for organizations.
        help_text = federation.run_command("project", "describe", "--help").stdout.decode()
        flag_match = re.search(r"^\s+(--[a-z-]*(?:org|institution)[a-z-]*) ", help_text, re.MULTILINE)
        describe = federation.run_command("project", "describe", "study", flag_match[1] if flag_match else "--creator", organization, site="site01")
        citation = federation.run_command("project", "cite", "study", "--tag", "v1", site="site01").stdout.decode()
        author_field = re.findall(r"author\s*=\s*\{(.*)\},", citation)[0]
        check_promise(
            author_field.startswith("{") or "{,}" in author_field or b"Valley University" in describe.stderr,
            f"the author field is {author_field!r}, without protecting braces or a warning",
        )


run_reproduction(run_scenario)
