"""The runbook and the list of alarms as HTML, so that an alarm can link to its own advice with no network."""

import re
from functools import cache
from importlib.resources import files

from markdown_it import MarkdownIt

MANUAL_PAGES = {"alarms.html": "Alarms and notices", "runbook.html": "Runbook"}
_LINK = re.compile(r"\[([^]]+)\]\((?:\.\./)*(?:docs/)?([^)#]*)(#[^)]*)?\)")
_SERVED = {"": "", "runbook.md": "/page/runbook.html", "reference/alarms.md": "/page/alarms.html"}


@cache
def manual_page(name: str) -> str:
    """One of MANUAL_PAGES. Each heading, and each alarm's row, has an id."""
    source = (files("lowmere.replica") / "page" / name.replace(".html", ".md")).read_text("utf-8")
    html = MarkdownIt("commonmark", {"html": False}).enable("table").render(_LINK.sub(_relinked, source))
    html = re.sub(r"<h2>(.+?)</h2>", lambda found: f'<h2 id="{_anchor(found[1])}">{found[1]}</h2>', html)
    html = re.sub(r"<tr>(\s*<td><code>(\w+)</code></td>\s*<td>(?:alarm|notice)<)", r'<tr id="\2">\1', html)
    return (
        f'<!doctype html><html lang="en"><meta charset="utf-8"><title>{MANUAL_PAGES[name]} · Lowmere</title>'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        '<link rel="icon" href="/page/icon.svg"><link rel="stylesheet" href="/page/page.css">'
        f'<body class="manual">{html}</body></html>'
    )


def _relinked(link: re.Match[str]) -> str:
    """A page of the manual that replicas don't serve is named, and not linked."""
    words, path, anchor = link[1], link[2], link[3] or ""
    return f"[{words}]({_SERVED[path]}{anchor})" if path in _SERVED else f"{words} (`docs/{path}`)"


def _anchor(heading: str) -> str:
    return re.sub(r"[^\w-]", "", heading.lower().replace(" ", "-"))
