"""Retakes docs/images/page.png from two simulated days: `python -m docs_site.screenshot`. Needs Chromium."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from playwright.sync_api import sync_playwright

ROOT = Path(__file__).parents[1]
LOWMERE = Path(sys.executable).with_name("lowmere")
# In the page's text. Batteries then fill the feeder, and the first day's saving is known.
SECOND_EVENING = r"/\d{4}-\d\d-\d\d 22:[2-5][^]*Round 47: decided/"


def photograph(address: str) -> None:
    """Saves the page as it is in the cheap hours."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1366, "height": 1030})
        page.goto(address)
        is_time = f"() => {SECOND_EVENING}.test(document.body.innerText)"
        page.wait_for_function(is_time, timeout=1_800_000, polling=250)
        page.screenshot(path=ROOT / "docs/images/page.png")


if __name__ == "__main__":
    with TemporaryDirectory() as folder:
        generate = [LOWMERE, "fleet", "fleet", "--sites=20", "--seed=1"]
        subprocess.run(generate, cwd=folder, check=True)
        simulate = [LOWMERE, "simulate", "fleet", "--rounds=48", "--out=run"]
        with subprocess.Popen(
            simulate, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as run:
            photograph(next(found[0] for line in run.stdout if (found := re.search(r"http://\S+", line))))
            run.communicate()
