"""The web page in a real browser."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.unit.http.fake_peer import create_intervals, create_record
from topicring.model.ring import HandoffSummary

BROWSER_PATH = next(
    filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None
)
pytestmark = pytest.mark.skipif(BROWSER_PATH is None, reason="needs chromium or Chrome on PATH")


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(
            executable_path=BROWSER_PATH,
            args=["--disable-gpu", "--disable-quic", "--disable-background-networking"],
        )


@pytest.fixture
def page(browser, server):
    """Fails the test on a script error, a CSP violation or a request to another origin."""
    page = browser.new_page()
    errors, messages, urls = [], [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: messages.append(message.text))
    page.on("request", lambda request: urls.append(request.url))
    response = page.goto(server.url)
    assert "default-src 'none'" in response.headers["content-security-policy"]
    expect(page.get_by_role("slider")).to_have_count(3)
    yield page
    page.close()
    assert errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
    assert all(url.startswith(f"{server.url}/") for url in urls)


def search_vector(page, text):
    page.get_by_label("Or paste a vector").fill(text)
    page.get_by_role("button", name="Search").click()


def test_slider_and_more_like_this(page, server):
    server.register_descriptor([0, 1, 0], title="Tide gauges")
    server.register_descriptor([0.9, 0, 0], title="Ice cores")
    page.get_by_role("slider", name="sea level").fill("1")
    expect(page.locator(".title")).to_have_text(["Tide gauges", "Ice cores"])
    expect(page.locator("#partial")).to_be_hidden()
    page.get_by_role("button", name="More like this").last.click()
    expect(page.locator(".title")).to_have_text(["Ice cores", "Tide gauges"])
    expect(page.locator("#vector")).to_have_value("0.9, 0, 0")


def test_more_like_this_scrolls_to_the_nearest_result(page, server):
    for index in range(20):
        server.register_descriptor([index, 1, 0], title=f"Set {index}")
    page.get_by_role("slider", name="sea level").fill("1")
    page.get_by_role("button", name="More like this").nth(19).click()
    expect(page.locator(".title").first).to_have_text("Set 19")
    expect(page.locator(".title").first).to_be_in_viewport()


def test_publisher_text_stays_text(page, server):
    markup = "<img src=x><b>bold</b>"
    server.register_descriptor([0, 0, 0], "javascript:void(0)", title=markup, note=markup)
    server.register_descriptor([1, 0, 0], "https://data.test/a", title={"en": "Ice"})
    search_vector(page, "[0, 0, 0]")
    expect(page.locator(".title")).to_have_text([markup, '{"en":"Ice"}'])
    expect(page.locator("#results a")).to_have_text(["https://data.test/a"])
    expect(page.locator("#results img, #results b")).to_have_count(0)


def test_error_replaces_the_previous_results(page, server):
    server.register_descriptor([0, 0, 0])
    page.get_by_role("button", name="Random").click()
    expect(page.locator("#results li")).to_have_count(1)
    search_vector(page, "1 2")
    expect(page.locator("#error")).to_contain_text("length 3, got 2")
    expect(page.locator("#results li")).to_have_count(0)


def test_ring_follows_the_map_and_marks_a_partial_answer(page, server):
    expect(page.locator(".range")).to_have_count(1)
    intervals = create_intervals(200)
    records = [create_record(index, interval) for index, interval in enumerate(intervals)]
    records[9] = create_record(
        9, intervals[9], 4, handoff=HandoffSummary("source", 11, intervals[9])
    )
    server.peer.set_records(records)
    server.coordinator.searched, server.coordinator.missing = intervals[3:6], intervals[-1:]
    expect(page.locator(".range")).to_have_count(200)
    expect(page.locator("#handoffs path, .range .degraded")).to_have_count(2)
    search_vector(page, "0,0,0")
    expect(page.get_by_text("Partial answer")).to_be_in_viewport()
    expect(page.locator(".range.searched")).to_have_count(3)
    expect(page.locator(".range.missing")).to_have_count(1)
    page.locator("#ring").press("ArrowRight")
    expect(page.locator("#range-details")).to_contain_text("peer-0, peer-1")


def test_leaderless_range_raises_an_alert(page, server):
    server.peer.leaderless_ids = {1}
    expect(page.locator("#ring-error")).to_contain_text("No live leader in 1 range")
    expect(page.locator("#range-details")).to_contain_text("no live leader")
    expect(page.locator("#ranges .degraded")).to_have_count(1)
