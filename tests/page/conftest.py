import re
import shutil
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=120_000)


@pytest.fixture
def page():
    """In a real browser. The test fails if the page throws, complains, or asks another address."""
    chromium = shutil.which("chromium")
    assert chromium, "run scripts/install-test-tools"
    complaints, asked, shown = [], set(), set()

    def hear(message) -> None:
        # The browser also reports each 401 and each lost connection, which the tests bring about.
        is_from_api = "Failed to load resource" in message.text and re.search(
            "/api/v1/|/readyz", message.location["url"]
        )
        if message.type in ("error", "warning") and not is_from_api:
            complaints.append(message.text)

    def note(request) -> None:
        url = urlsplit(request.url)
        if (url.hostname, url.path) != ("127.0.0.1", "/readyz"):  # of another replica, when its own fails
            asked.add(url.netloc)

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page(ignore_https_errors=True)
        page.set_default_timeout(120_000)
        page.on("console", hear)
        page.on("pageerror", complaints.append)
        page.on("request", note)
        page.on("framenavigated", lambda frame: shown.add(urlsplit(frame.url).netloc))
        yield page
        assert complaints == []
        assert asked <= shown
