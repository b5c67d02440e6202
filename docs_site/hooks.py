"""MkDocs hooks, which bring the rest of the repository into the site.

Pages link to the journal and to source files by their paths in the repository, so that the links also work
in a checkout. These hooks add those files to the site, and point the links at them. A link to a file that
doesn't exist is left as it is, and fails the strict build.
"""

import posixpath
import re
import sys
from pathlib import Path

from mkdocs.structure.files import File

ROOT = Path(__file__).parents[1]
sys.path.insert(0, str(ROOT))  # MkDocs loads this file by its path, not as part of a package.

from docs_site import references  # noqa: E402

LINK = re.compile(r"\]\(([^)\s:#]+)(#[^)\s]*)?\)")
LIST_ITEM = re.compile(r"^(- |\d+\. )(.*\n)((?:\n*  .*\n)+)", re.MULTILINE)
GENERATED = re.compile(r"<!-- generated: (\w+) -->")


def site_path(path: str) -> str:
    """Where a file of the repository is in the site."""
    if path.startswith("docs/"):
        return path.removeprefix("docs/")
    if path == "journal":
        return "journal/README.md"
    if path.startswith("journal/") or path in ("CONTRIBUTING.md", "CHANGELOG.md"):
        return path
    return f"source/{path}.md"


def on_files(files, config):
    """Adds the journal, the top-level documents, and every source file or folder that a page links to."""
    outside = [*ROOT.glob("journal/**/*.md"), *ROOT.glob("C*.md")]
    for path in outside:
        files.append(File.generated(config, path.relative_to(ROOT).as_posix(), abs_src_path=str(path)))
    linked = {
        _target(file, link[1])
        for file in files.documentation_pages()
        for link in LINK.finditer(file.content_string)
    }
    for path in sorted(linked):
        if site_path(path).startswith("source/") and (ROOT / path).exists():
            files.append(File.generated(config, site_path(path), content=_listing(path)))
    return files


def on_page_markdown(markdown, page, config, files):
    """Fills in each `<!-- generated: NAME -->` from references.py, and turns links into the site's own."""
    if page.file.src_uri.startswith("source/"):
        return markdown

    def relink(link: re.Match) -> str:
        path, anchor = _target(page.file, link[1]), link[2] or ""
        # Journal entries are never edited, so a file or heading that one links to may have gone.
        if page.file.src_uri.startswith("journal/"):
            path, anchor = path if (ROOT / path).exists() else "journal", ""
        if (target := site_path(path)).startswith("source/"):
            anchor = ""
        return f"]({posixpath.relpath(target, posixpath.dirname(page.file.src_uri) or '.')}{anchor})"

    markdown = GENERATED.sub(lambda found: getattr(references, found[1])(), markdown)
    return LINK.sub(relink, LIST_ITEM.sub(_indented, markdown))


def _indented(item: re.Match) -> str:
    """A list item with its body indented by four spaces. CommonMark needs fewer, but MkDocs needs four."""
    marker, first_line, body = item.groups()
    ending = "\n" * ("\n\n" in "\n" + body.rstrip())  # or the next item would join its last paragraph
    return marker + first_line + re.sub(rf"(?m)^ {{{len(marker)}}}", "    ", body) + ending


def _target(file: File, link: str) -> str:
    folder = Path(file.abs_src_path).parent.relative_to(ROOT).as_posix()
    return posixpath.normpath(posixpath.join(folder, link))


def _listing(path: str) -> str:
    found = ROOT / path
    text = "\n".join(sorted(each.name for each in found.iterdir())) if found.is_dir() else found.read_text()
    if found.suffix == ".md":  # Its links are relative to its own folder, which the site lacks.
        return re.sub(r"\[([^]]*)\]\([^)]*\)", r"\1", text)
    language = found.suffix.removeprefix(".")
    return f"---\nsearch:\n  exclude: true\n---\n# `{path}`\n\n`````{language}\n{text}\n`````\n"
