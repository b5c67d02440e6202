"""What the tests of every page do with the browser."""


def stop_clock(page, now_s: float = 1e9) -> None:
    """Before the page is opened. Its timers then fire only in `page.clock.run_for`."""
    page.clock.install(time=0)
    page.clock.pause_at(now_s)


def never_give_up(page) -> None:
    """The operator's page waits for a slow replica as long as the test does."""
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
