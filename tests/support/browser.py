"""A real browser for the tests of the web page."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

BROWSER_PATH = next(
    filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None
)


@contextlib.contextmanager
def launch_browser():
    if BROWSER_PATH is None:
        pytest.skip("needs chromium or Chrome on PATH")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(
            executable_path=BROWSER_PATH,
            args=["--disable-gpu", "--disable-quic", "--disable-background-networking"],
        )
