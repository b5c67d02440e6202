"""The documentation site builds with no broken link, and needs no network."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from docs_site.references import all_commands

ROOT = Path(__file__).parents[2]


@pytest.mark.slow
def test_the_site_builds_strictly_and_loads_nothing_from_the_network(tmp_path):
    command = [sys.executable, "-m", "mkdocs", "build", "--strict", "--site-dir", tmp_path]
    built = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert built.returncode == 0, built.stderr

    for page in tmp_path.rglob("*.html"):
        html = page.read_text()
        assert not re.search(r'<(script|link|img)\b[^>]*(src|href)="(https?:)?//', html), page
        assert "<!-- generated:" not in html, page
        if not {"journal", "source"} & set(page.relative_to(tmp_path).parts):
            prose = re.sub(r"<pre.*?</pre>", "", html.partition("<article")[2], flags=re.DOTALL)
            assert not re.search(r"\|---|^ *(-|\d+\.) \S", prose, re.MULTILINE), (
                f"{page}: a raw table or list"
            )


def test_the_readme_links_to_files_that_exist():
    for path in re.findall(r"\]\(([^)\s:#]+)[)#]", (ROOT / "README.md").read_text()):
        assert (ROOT / path).exists(), path


def test_every_page_that_the_code_points_to_exists():
    for folder in "src", "deploy", "benchmarks", "examples", "tests":
        for path in (ROOT / folder).rglob("*"):
            if path.suffix in (".py", ".js", ".yml", ".toml", ".service"):
                for page in re.findall(r"(?<![\w/])docs/[\w/-]+\.md", path.read_text()):
                    assert (ROOT / page).exists(), f"{path} points to {page}"


def test_every_argument_and_option_has_a_help_text():
    bare = [
        f"{name}: {option.name}"
        for name, command in all_commands()
        for option in command.params
        if not (option.help or option.hidden)
    ]
    assert not bare


def test_the_known_issues_name_just_the_files_that_have_a_test_of_an_open_bug():
    issues = (ROOT / "README.md").read_text().partition("## Known issues")[2]
    marked = (
        path for path in ROOT.glob("tests/*/**/test_*.py") if re.search(r"still_open\(", path.read_text())
    )
    assert set(re.findall(r"`(\S+\.py)`", issues)) == {
        str(path.relative_to(ROOT / "tests")) for path in marked
    }


def test_every_command_in_the_manual_exists_and_has_its_options():
    commands, seen = dict(all_commands()), 0
    commands["lowmere fleet"] = commands["lowmere fleet generate"]  # which it stands for
    signed_words = ROOT / "docs/reference/protocol.md"  # such as `lowmere outcome`
    for page in {ROOT / "README.md", *ROOT.glob("docs/**/*.md")} - {signed_words}:
        for line in re.findall(r"(?m)(?:^ *|`|-u lowmere )(lowmere [a-z][^`|#&>\n]*)", page.read_text()):
            words = re.sub(r"\$\(.*?\)", "", line).split()
            command = commands.get(" ".join(words[:3])) or commands.get(" ".join(words[:2]))
            assert command, f"{page}: {line}"
            known = {"--help"} | {name for each in command.params for name in each.opts + each.secondary_opts}
            assert set(re.findall(r"(?<!\w)--[a-z-]+", " ".join(words))) <= known, f"{page}: {line}"
            seen += 1
    assert seen > 150
