import re
import shutil
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=120_000)


@pytest.fixture(scope="module")
def browser():
    """It lasts no longer than a module, since asyncio's tests can't run beside Playwright's event loop."""
    chromium = shutil.which("chromium")
    assert chromium, "run scripts/install-test-tools"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium, timeout=300_000)


@pytest.fixture
def page(browser):
    """In a real browser. The test fails if the page throws, complains, or asks another address."""
    complaints, asked, shown, polled = [], set(), set(), set()

    def hear(message) -> None:
        # The browser also reports each 401 and each lost connection, which the tests bring about.
        is_polled = "Failed to load resource" in message.text and (
            message.location["url"] in polled or re.search("/api/v1/|/readyz", message.location["url"])
        )
        if message.type in ("error", "warning") and not is_polled:
            complaints.append(message.text)

    def note(request) -> None:
        url = urlsplit(request.url)
        if (url.hostname, url.path) != ("127.0.0.1", "/readyz"):  # of another replica, when its own fails
            asked.add(url.netloc)
        if (request.resource_type, url.path) == ("fetch", "/"):  # The farmer's page asks for itself.
            polled.add(request.url)

    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.set_default_timeout(120_000)
        page.on("console", hear)
        page.on("pageerror", complaints.append)
        page.on("request", note)
        page.on("framenavigated", lambda frame: shown.add(urlsplit(frame.url).netloc))
        yield page
        assert complaints == []
        assert asked <= shown
