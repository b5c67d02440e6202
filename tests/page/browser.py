"""What the tests of every page do with the browser."""


def stop_clock(page, now_s: float = 1e9) -> None:
    """Before the page is opened. Its timers then fire only in `page.clock.run_for`."""
    page.clock.install(time=0)
    page.clock.pause_at(now_s)
