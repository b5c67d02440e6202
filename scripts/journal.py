"""Keeps the journal navigable. Usage: journal.py index | check

`index` writes each folder's README.md from its entries' titles. `check` is part of `make lint`: it fails on
a link into or within the journal that leads nowhere, and on an entry with no title or header.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
JOURNAL = ROOT / "journal"
HEAD = re.compile(r"# (?P<title>.+)\n+Date: (?P<date>\d{4}-\d\d-\d\d)\b")
LINK = re.compile(r"\]\(([^)\s:#]+)[)#]")
MENTION = re.compile(r"(?<![\w-])journal/[\w./-]+\.md")
TEXT = ("*.md", "*.py", "*.js", "*.toml", "*.yml", "*.service", "Makefile")


def entries(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*.md") if path.name != "README.md")


def write_indexes() -> None:
    for folder in {path.parent for path in entries(JOURNAL)}:
        heads = [(head, path) for path in entries(folder) if (head := HEAD.match(path.read_text()))]
        heads.sort(key=lambda found: found[0]["date"], reverse=True)
        rows = "".join(f"- {head['date']}: [{head['title']}]({path.name})\n" for head, path in heads)
        title = ": ".join(folder.relative_to(JOURNAL).parts).replace("-", " ").capitalize()
        note = "Newest first. `scripts/journal.py index` writes this list."
        (folder / "README.md").write_text(f"# {title}\n\n{note}\n\n{rows}")


def faults() -> Iterator[str]:
    for path in entries(JOURNAL):
        if path.parent == JOURNAL or not HEAD.match(path.read_text()):
            yield f"{path.relative_to(ROOT)}: must lie in a folder, and start with '# Title' and 'Date: '"
    for path in _text_files():
        text = path.read_text()
        targets = [(path.parent / link).resolve() for link in LINK.findall(text) if path.suffix == ".md"]
        if not path.is_relative_to(JOURNAL):
            targets += [ROOT / mention for mention in MENTION.findall(text)]
        # Entries stay as they were written, so only their links to other entries must still hold.
        for target in targets:
            if target.is_relative_to(JOURNAL) and not target.exists():
                yield f"{path.relative_to(ROOT)}: there is no {target.relative_to(ROOT)}"


def _text_files() -> list[Path]:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", *TEXT]
    names = subprocess.check_output(command, cwd=ROOT, text=True).split("\0")
    return [ROOT / name for name in names if (ROOT / name).is_file()]


if __name__ == "__main__":
    if sys.argv[1:] == ["index"]:
        write_indexes()
    elif sys.argv[1:] == ["check"]:
        sys.exit("\n".join(faults()) or 0)
    else:
        sys.exit(__doc__)
