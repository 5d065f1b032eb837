"""The web page in a real browser."""

import csv
import io
import json
import re
from collections import Counter
from urllib.parse import urlencode

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from tests.support.browser import launch_browser
from tests.support.fake_peer import FakePeer, create_intervals, create_record, serve_peer
from tests.support.http_server import ServerHarness
from topicring.model.errors import UnavailableError
from topicring.model.filters import compile_filter
from topicring.model.ring import HandoffSummary
from topicring.oracle.filters import matches_filter


@pytest.fixture(scope="module")
def browser():
    with launch_browser() as browser:
        yield browser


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


def register_titles(server, **vectors):
    for title, vector in vectors.items():
        server.register_descriptor(vector, f"https://data.test/{title}", title=title)


def expect_titles(page, *titles):
    expect(page.locator("#results .title")).to_have_text(list(titles))


def download_file(page, name):
    with page.expect_download() as event:
        page.get_by_role("button", name=name).click()
    return event.value.suggested_filename, event.value.path().read_bytes().decode("utf-8-sig")


def test_searches_have_urls_and_more_like_this_keeps_the_topic(page, server):
    register_titles(server, Tides=[0, 1, 0], Ice=[0.9, 0, 0])
    page.get_by_role("slider", name="sea level").fill("1")
    expect_titles(page, "Tides", "Ice")
    expect(page.locator("#partial")).to_be_hidden()
    page.get_by_role("button", name="More like this").last.click()
    for _ in range(2):
        expect_titles(page, "Ice", "Tides")
        expect(page.locator("#origin")).to_contain_text("https://data.test/Ice")
        expect(page.locator("#vector")).to_have_value("0, 1, 0")
        expect(page.locator("#outdated")).to_be_hidden()
        page.reload()
    page.go_back()
    expect_titles(page, "Tides", "Ice")
    page.go_back()
    expect_titles(page)
    expect(page.locator("#vector")).to_have_value("0, 0, 0")
    page.go_forward()
    page.go_forward()
    page.get_by_role("button", name="Back to my topic").click()
    expect_titles(page, "Tides", "Ice")
    expect(page.locator("#origin")).to_be_hidden()


def test_more_like_this_scrolls_to_the_nearest_result(page, server):
    register_titles(server, **{f"Set{index}": [index, 1, 0] for index in range(20)})
    page.get_by_role("slider", name="sea level").fill("1")
    page.get_by_role("button", name="More like this").nth(19).click()
    expect(page.locator("#results .title").first).to_have_text("Set19")
    expect(page.locator("#results .title").first).to_be_in_viewport()


def test_publisher_text_stays_text(page, server):
    markup = "<img src=x><b>bold</b>"
    server.register_descriptor([0, 0, 0], "javascript:void(0)", title=markup, note=markup)
    server.register_descriptor([1, 0, 0], "https://data.test/a", title={"en": "Ice"})
    search_vector(page, "[0, 0, 0]")
    page.get_by_role("button", name="More like this").first.click()
    expect(page.locator(".title")).to_have_text([markup, markup, '{"en":"Ice"}'])
    expect(page.locator("#answer a")).to_have_text(["https://data.test/a"])
    expect(page.locator("#answer img, #answer b")).to_have_count(0)


def test_exports_keep_text_and_large_integers(page, server):
    metadata = {"title": 'a,"b"\né', "n": 2**53 + 1, "low": -2, "=x": "=1+1", "constructor": " @a"}
    server.register_descriptor([0, 0, 0], "+s", **metadata)
    server.register_descriptor([1, 0, 0], "t")
    server.coordinator.missing = create_intervals(2)[1:]
    search_vector(page, "0 0 0")
    expect(page.locator("#results")).to_contain_text("n: 9007199254740993")
    answer = json.loads(download_file(page, "JSON")[1])
    assert answer["partial"] and answer["results"][0]["metadata"] == metadata
    name, text = download_file(page, "CSV")
    header, first, second = rows = list(csv.reader(io.StringIO(text)))
    assert name == "sources-partial.csv"
    assert header[4:] == ["partial", *(f"metadata.{field}" for field in metadata)]
    assert first[4:] == ["true", metadata["title"], "9007199254740993", "-2", "'=1+1", "' @a"]
    assert first[1] == "'+s" and second[5:] == [""] * 5
    page.context.grant_permissions(["clipboard-read"])
    page.get_by_role("button", name="Copy").click()
    copied = page.evaluate("navigator.clipboard.readText()")
    assert list(csv.reader(io.StringIO(copied), delimiter="\t")) == rows


def refuse_facet_query(route):
    if "fields" in route.request.post_data_json:
        route.abort()
    else:
        route.continue_()


def test_filters_and_each_source_once_survive_a_reload(page, server):
    page.route("**/v1/query", refuse_facet_query)  # Only the list's queries are counted.
    for index in range(2):
        server.register_descriptor([index, 0, 0], title="Ice")
    search_vector(page, "0 0 0")
    expect_titles(page, "Ice")
    page.get_by_label("Each source once").uncheck()
    page.get_by_text("Filters").click()
    page.get_by_label("Publisher").fill("alice ")
    page.get_by_label("Source starts with").fill("https://a/?b=c&d#e")
    conditions = [("year", "≥", "2015"), ("n", "is", str(2**53 + 1)), ("n", "is", "CC0")]
    for field, operator, value in conditions:
        page.get_by_role("button", name="Add a metadata condition").click()
        page.get_by_label("Metadata field").last.fill(field)
        page.get_by_label("Operator").last.select_option(label=operator)
        page.get_by_label("Value").last.fill(value)
    page.get_by_role("button", name="Search").click()
    expect_titles(page, "Ice", "Ice")
    page.reload()
    expect_titles(page, "Ice", "Ice")
    expected = {
        "publisher": "alice",
        "source": {"prefix": "https://a/?b=c&d#e"},
        "metadata.year": {"gte": 2015},
        "metadata.n": {"in": [2**53 + 1, str(2**53 + 1), "CC0"]},
    }
    as_text = expected | {"metadata.year": {"gte": "+", "lt": ":"}}
    expected_counts = {(): 1, compile_filter(expected): 2, compile_filter(as_text): 2}
    assert Counter(server.coordinator.filters) == expected_counts
    expect(page.locator("#outdated")).to_be_hidden()
    page.get_by_label("Remove condition").first.click()
    expect(page.locator("#outdated")).to_be_visible()


def test_failure_keeps_the_list_under_a_sentence(page, server):
    register_titles(server, Ice=[0, 0, 0])
    page.get_by_role("button", name="Random").click()
    expect_titles(page, "Ice")

    def expect_failure(text, message):
        search_vector(page, text)
        expect(page.locator("#error")).to_contain_text(message, use_inner_text=True)
        expect(page.locator("#error")).not_to_contain_text("f" * 96, use_inner_text=True)
        expect(page.locator("#outdated")).to_be_visible()
        expect_titles(page, "Ice")

    expect_failure("1 2", "needs 3 numbers, but has 2")
    expect_failure("0,9 0", "decimals with a point")
    expect_failure("1,,2", "number is missing")
    expect_failure("1 0x2 3", "“0x2” in the topic is not a number")
    expect_failure("snow=1", "No axis is named “snow”")
    server.coordinator.error = UnavailableError("f" * 96)
    expect_failure("1 2 3", "The peers that hold this topic do not answer")
    routes = []
    page.route("**/v1/query", lambda route: routes.append(route))
    with page.expect_request("**/v1/query"):
        search_vector(page, "1 2 4")
    expect(page.get_by_text("Searching…")).to_be_visible()
    routes[0].abort()
    expect(page.locator("#error")).to_contain_text("This peer does not answer")
    expect(page.get_by_text("Searching…")).to_be_hidden()
    page.get_by_label("Top").fill("0")
    expect_failure("1 2 3", "Top must be a whole number from 1 to 1,000")


def test_pasted_vectors(page):
    for text in (
        "0.9, -0.7, 0,",
        "(0.9,-0.7,0)",
        "array([ 0.9, -0.7,\n  0. ], dtype=float32)",
        "[np.float32(0.9), np.float32(-0.7), np.float32(0.0)]",
        "tensor([[9e-1, -.7, 0]])",
        "0.9\t\u22120.7\t0\n",
        "ice=0.9, Sea Level = -0.7,",
        "v1=-0.7,v0=0.9",
        "[1]  0.9 -0.7  0.0",
        " [1]  0.9 -0.7\n [3]  0",
        "[[0.9]\n [-0.7]\n [0]]",
        "## [1]  0.9 -0.7  0.0",
        "     [,1] [,2] [,3]\n[1,]  0.9 -0.7    0",
        "0.9;-0.7;0",
    ):
        with page.expect_request("**/v1/query") as request:
            search_vector(page, text)
        assert request.value.post_data_json["vector"] == [0.9, -0.7, 0], text
    for text, message in (("0.9\t\t-0.7\t0", "cell is empty"), ("0,9;1", "with a point")):
        search_vector(page, text)
        expect(page.locator("#error")).to_contain_text(message)


def test_phone_shows_results_and_errors(page, server):
    page.set_viewport_size({"width": 360, "height": 420})
    server.register_descriptor([0, 0, 0], "s" * 500, title="t" * 500)
    search_vector(page, "1")
    expect(page.locator("#error")).to_be_in_viewport(ratio=1)
    search_vector(page, "0 0 0")
    expect(page.locator("#results li")).to_be_in_viewport()
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_empty_cosine_exchange(page, authority, verifier):
    peer = FakePeer(replace(authority.manifest, metric="cosine", axis_labels=None))
    with serve_peer(peer, verifier) as port, page.context.browser.new_page() as cosine_page:
        cosine_page.goto(f"http://127.0.0.1:{port}")
        cosine_page.get_by_role("button", name="Search").click()
        expect(cosine_page.locator("#error")).to_contain_text("Set at least one axis")
        cosine_page.get_by_role("button", name="Random").click()
        expect(cosine_page.get_by_text("This exchange has no sources yet")).to_be_visible()
        expect(cosine_page.locator("#error:visible, #exports:visible")).to_have_count(0)
        register_titles(ServerHarness(peer, port, authority.issue_token("a")), Ice=[5, 0, 0])
        search_vector(cosine_page, "v0=2")
        expect(cosine_page.locator("#results li")).to_contain_text("distance 0.00")


def test_only_an_allowed_origin_reads_and_none_writes(browser, server, authority, verifier):
    script = """([url, body, headers]) => fetch(url, {method: "POST", body, headers})
        .then((response) => response.status, () => "blocked")"""
    headers = {"Content-Type": "application/json"}
    query = json.dumps({"vector": [0, 0, 0]})
    row = json.dumps({"vector": [0, 0, 0], "source": "s"})
    peer = FakePeer(authority.manifest)
    with serve_peer(peer, verifier, cors_origins=[server.url]) as port, browser.new_page() as page:
        url = f"http://127.0.0.1:{port}"
        page.goto(f"{server.url}/livez")
        assert page.evaluate(script, [f"{url}/v1/query", query, headers]) == 200
        write_headers = {**headers, "Authorization": f"Bearer {server.token}"}
        assert page.evaluate(script, [f"{url}/v1/descriptors", row, write_headers]) == "blocked"
        assert not peer.coordinator.rows
        page.goto(f"{url}/livez")
        assert page.evaluate(script, [f"{server.url}/v1/query", query, headers]) == "blocked"


def test_ring_follows_the_map_and_marks_a_partial_answer(page, server):
    expect(page.locator(".range")).to_have_count(1)
    intervals = create_intervals(200)
    records = [create_record(index, interval) for index, interval in enumerate(intervals)]
    records[9] = create_record(
        9, intervals[9], 4, handoff=HandoffSummary("source", 11, intervals[9])
    )
    last = create_record(199, intervals[199], descriptor_count=12_345)
    members = [
        replace(member, peer=replace(member.peer, institution="oslo")) for member in last.members
    ]
    records[199] = replace(last, members=tuple(members))
    server.peer.set_records(records)
    server.coordinator.searched, server.coordinator.missing = intervals[3:6], intervals[-1:]
    expect(page.locator(".range")).to_have_count(200)
    expect(page.locator("#handoffs path, .range .degraded")).to_have_count(2)
    search_vector(page, "0,0,0")
    expect(page.get_by_text("Partial answer")).to_be_in_viewport()
    expect(page.locator("#missing")).to_contain_text(
        re.compile("12,345 descriptors.*oslo.*peer-7960")
    )
    expect(page.locator("#missing")).not_to_contain_text("did not answer")
    expect(page.locator("#empty")).to_be_hidden()
    expect(page.locator(".range.searched")).to_have_count(3)
    expect(page.locator(".range.missing")).to_have_count(1)
    page.locator("#ring").press("ArrowRight")
    expect(page.locator("#range-details")).to_contain_text("peer-0, peer-1")
    page.locator(".range .target").nth(50).click()
    page.locator(".range .target").nth(100).hover()
    with page.expect_response("**/v1/query"):
        search_vector(page, "0,0,1")
    expect(page.get_by_text("Searching…")).to_be_hidden()
    expect(page.locator("#range-details")).to_contain_text("peer-2000, peer-2001")


def test_leaderless_range_raises_an_alert_and_is_not_counted(page, server):
    intervals = enumerate(create_intervals(2))
    server.peer.set_records(
        [create_record(*interval, descriptor_count=70) for interval in intervals]
    )
    server.peer.leaderless_ids = {1}
    expect(page.locator("#ring-error")).to_contain_text("No live leader in 1 range")
    expect(page.locator("#range-details")).to_contain_text("no live leader")
    expect(page.locator("#ranges .degraded")).to_have_count(1)
    expect(page.locator(".range.down .size")).to_have_css("fill", "rgb(192, 38, 45)")
    expected = ["≥70", "descriptors", "1 of 2 ranges up", "6 of 12 peers known to be up"]
    expect(page.locator("#ring text")).to_have_text(expected)


def test_total_is_a_lower_bound_while_the_map_has_a_gap(page, server):
    server.peer.set_records([create_record(0, create_intervals(2)[0], descriptor_count=70)])
    expect(page.locator("#ring-error")).to_contain_text("does not know every range")
    expect(page.locator("#ring-total")).to_have_text("≥70")


def search_conditions(page, server, conditions, **parameters):
    pairs = [("vector", "0 0 0"), *parameters.items()]
    for condition in conditions:
        pairs += zip(("field", "operator", "value"), condition.split(maxsplit=2), strict=True)
    page.goto(f"{server.url}/#{urlencode(pairs)}")


@pytest.fixture
def publish_values(page):
    """Answer queries with the oracle, because the fake peer applies no filter."""

    def answer_query(route):
        query = route.request.post_data_json
        compile_filter(query["filter"])
        start = query["after"]["distance"] + 1 if query.get("after") else 0
        results = [hit for hit in hits[start:] if matches_filter(query["filter"], hit)]
        stats = {"peers_contacted": 1, "ranges_searched": 1, "rounds": 1, "searched_ranges": []}
        answer = {"partial": False, "missing_ranges": [], "stats": stats}
        route.fulfill(json=answer | {"results": results[: query["k"]]})

    def publish_values(*values, source=None):
        for value in values:
            name, metadata = f"{len(hits):05}", {"title": json.dumps(value), "x": value}
            hit = {"id": name, "source": source or name, "publisher": "a", "distance": len(hits)}
            hits.append(hit | {"metadata": metadata})

    hits = []
    page.route("**/v1/query", answer_query)
    return publish_values


def test_conditions_match_numbers_and_text_alike(page, server, publish_values):
    timestamp = "2020-12-31T10:00:00Z"
    publish_values(2014, "2014", 2015, "2015", "900", "10000", timestamp, "unknown", True, "-5")
    for conditions, expected in [
        (["x gte 2015"], [2015, "2015", "10000", timestamp]),
        (["x gt .5", "x lte 2014"], [2014, "2014", "900"]),
        (["x lt -1"], ["-5"]),
        (["x prefix 201", "x not_in 2014"], [2015, "2015"]),
        (["x gte 2015-01-01", "x lt 2021"], [2015, "2015", timestamp]),
        (["x gte 2015-01-02", "x lt 2021"], [timestamp]),
        (["x prefix 2020-", "x lte 2020-12-31"], [timestamp]),
        (["x in True", "x in 900"], ["900", True]),
    ]:
        search_conditions(page, server, conditions)
        expect_titles(page, *map(json.dumps, expected))
    expect(page.get_by_text("match any of their values")).to_be_visible()


@pytest.mark.parametrize(
    ("conditions", "expected"),
    [
        (["x gte 2013", "x lt 2015-06"], [2014, "2014", "2014-03-01"]),
        (["x gte 2015-06"], [2016, "2016"]),
        (["x gte 2014-02", "x gt 2013"], ["2014-03-01", 2016, "2016"]),
        (["x gt 2013-12", "x lte 2014-02", "x prefix 20"], [2014, "2014"]),
        (["x lt 2014-02"], [2014, "2014"]),
        (["x gte 2014-01-01", "x lt 2016-01-01"], [2014, "2014", "2014-03-01"]),
        (["x gte 2014-01", "x lt 2016-01-01T00:00:00Z"], [2014, "2014", "2014-03-01"]),
        (["x gte 2014-01-01T00:01", "x lt 2016-01"], ["2014-03-01"]),
        (["x gte 2014-03-01T00:00", "x lte 2014-03-01"], ["2014-03-01"]),
        (
            ["x gte 2014-01-01T01:00+02:00", "x lt 2015-12-31T23:00-02:00"],
            [2014, "2014", "2014-03-01", 2016, "2016"],
        ),
        (["x gte \N{MINUS SIGN}60", "x lt 50"], [-10, 40]),
        (["x in \N{EN DASH}70"], [-70]),
    ],
)
def test_date_bounds_and_typographic_minus_match_numbers(
    page, server, publish_values, conditions, expected
):
    publish_values(2014, "2014", "2014-03-01", 2016, "2016", -70, -10, 40)
    search_conditions(page, server, conditions)
    expect(page.locator("#stats")).to_contain_text("exact result")
    assert page.locator("#results .title").all_text_contents() == list(map(json.dumps, expected))


EARLIER_TIMES = ["2015-02-01", "2015-02-01T08:00:00Z", "2015-02-01 09:59:59"]
EQUAL_TIMES = ["2015-02-01T10:00", "2015-02-01 10:00:00", "2015-02-01T10:00:00.0Z"]
LATER_TIMES = ["2015-02-01T10:00:00.5Z", "2015-02-01 12:00:00", "2015-02-01T12:00:00", "2015-02-02"]
EARLIER_TIMES += ["2015-02-01T11:00:00+02:00", "2015-01-31T23:00:00-05:00"]
EQUAL_TIMES += ["2015-02-01 05:00:00-05:00", "2015-02-02t00:00:00+14:00"]
LATER_TIMES += ["2015-02-01T09:00:00-02:00"]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("x gte 2015-02-01", EARLIER_TIMES + EQUAL_TIMES + LATER_TIMES),
        ("x lt 2015-02-01", []),
        ("x gte 2015-02-01T10:00:00Z", EQUAL_TIMES + LATER_TIMES),
        ("x gte 2015-02-01T10:00:00+00:00", EQUAL_TIMES + LATER_TIMES),
        ("x lt 2015-02-01 10:00:00.000", EARLIER_TIMES),
        ("x gt 2015-02-01 10:00", LATER_TIMES),
        ("x lte 2015-02-01T10:00:00Z", EARLIER_TIMES + EQUAL_TIMES),
        ("x gt 2015-02-01t15:30:00+05:30", LATER_TIMES),
        ("x lt 2015-01-31 23:00-11:00", EARLIER_TIMES),
        ("x gt 2015-02-01", ["2015-02-02"]),
    ],
)
def test_date_bound_matches_only_dates_in_any_spelling(
    page, server, publish_values, condition, expected
):
    publish_values(*EARLIER_TIMES, *EQUAL_TIMES, *LATER_TIMES, "unknown", "-", "")
    search_conditions(page, server, [condition])
    expect(page.locator("#stats")).to_contain_text("exact result")
    assert page.locator("#results .title").all_text_contents() == list(map(json.dumps, expected))


def expect_refusal(page, server, condition, message, **parameters):
    search_conditions(page, server, [condition] if condition else [], **parameters)
    expect(page.locator("#answer")).to_have_attribute("aria-busy", "false")
    expect(page.locator("#error")).to_contain_text(message)


def test_bound_that_is_no_valid_date_or_number_is_refused(page, server, publish_values):
    publish_values("2020-07-01", "2020/07/01", "B12", "C")
    dates = ["2020/06/01", "06/01/2020", "2020-6-1", "2020-13-45", "2021-02-29", "1.6.2020"]
    dates += ["2020-06-01T25:00", "2020-06-01 9:30", "2020-06-01T10:00+24:00", "2020-13", "today"]
    dates += ["June 1, 2020", "juin 2020", "Jun-2020", "2020年6月1日"]
    dates += ["Jun-20", "June2020", "Q1-2020", "now-7d", "last week", "June", "sept."]
    numbers = ["10 000", "10,000", "1,5", "1.000.000", "10'000", "10k", "$5", "5 MB", "50%"]
    for text in dates + numbers:
        expect_refusal(page, server, f"x gte {text}", f"“{text}” is neither")
    expect(page.locator("#error")).to_contain_text(re.compile(r"2020-06-01.*10000\.5"))
    expect_refusal(page, server, "x lte 20200601", "the field has dates")
    search_conditions(page, server, ['x gte "2020/06/01"', "x lte B12"])
    expect_titles(page, '"2020/07/01"', '"B12"')


def test_period_of_years_compares_as_its_first_year(page, server, publish_values):
    publish_values("1990-1999", "2000-2009", "2010/2019")
    search_conditions(page, server, ["x gte 2000"])
    expect_titles(page, '"2000-2009"', '"2010/2019"')


def test_mistyped_value_is_refused_unless_it_is_quoted(page, server, publish_values):
    publish_values("CC0", "MIT", "Smith, J.", ">5", " CC0", '"CC0"', 10000)
    for condition, message in [
        ("x in =CC0", "“=CC0” is not a value"),
        ("x gte >5", "“>5” is not a value"),
        ('x in "CC0', "is not a value"),
        ("x>= in 5", "“x>=” is not a field"),
        ("metadata.x in CC0", "“metadata.x” is not a field"),
        ("x in CC0, MIT", "one value in each condition"),
        ("x in CC0 AND y = 5", "a condition for each field"),
        ("x not_in CC0 OR MIT", "one value in each condition"),
        ("x not_in 10 000", "without thousands separators"),
        ("x in 06/01/2020", "date as 2020-06-01"),
        ("x in June 2020", "date as 2020-06-01"),
        ("x in 2010..2020", "For a range"),
        ("x prefix CC*", "no wildcards"),
    ]:
        expect_refusal(page, server, condition, message)
    expect_refusal(page, server, "", "one value in each condition", publisher="a, b")
    expect_refusal(page, server, "", "no wildcards", prefix="000*")
    for condition, expected in [
        ('x in "CC0"', ["CC0"]),
        ("x in Smith, J.", ["Smith, J."]),
        ('"x" in “MIT”', ["MIT"]),
        ("x in '>5'", [">5"]),
        ('x in " CC0"', [" CC0"]),
        ('x in ""CC0""', ['"CC0"']),
        ('x in "CC0, MIT"', []),
        ("x in 2020-06-01", []),
    ]:
        search_conditions(page, server, [condition], publisher='"a"')
        expect(page.locator("#results .title")).to_have_count(len(expected))
        expect_titles(page, *map(json.dumps, expected))
        expect(page.locator("#answer")).to_have_attribute("aria-busy", "false")
        expect(page.locator("#error")).to_be_hidden()


def test_prefix_matches_numbers_displayed_with_an_exponent(page, server, publish_values):
    publish_values(1e-7, 0.1, 12, -1.5e-7, 1e21, 2e-7)
    for prefix, expected in [
        ("1", ["1e-07", "12", "1e+21"]),
        ("-1.5", ["-1.5e-07"]),
        ("1e", ["1e-07", "1e+21"]),
        ("2e-7", ["2e-07"]),
    ]:
        search_conditions(page, server, [f"x prefix {prefix}"])
        expect_titles(page, *expected)


def test_text_that_resembles_an_unstorable_number_is_searched(page, server):
    register_titles(server, Tides=[0, 1, 0])
    for condition in (
        "x in 12345678901234567e89",
        "x not_in 9007199254740992.5",
        "x prefix 10.12345678901234567",
    ):
        with page.expect_response("**/v1/query") as response:
            search_conditions(page, server, [condition])
        assert response.value.status == 200
        expect(page.locator("#stats")).to_contain_text("exact result")


def test_comparison_with_text_reads_further_pages_or_fails(page, server, publish_values):
    publish_values(*["1"] * 1_500, "7", 7, source="same")
    publish_values("8", 9, *["1"] * 11_000)
    search_conditions(page, server, ["x gt 5"], k=2)
    expect_titles(page, '"7"', '"8"')
    search_conditions(page, server, ["x gt 5"], k=4)
    expect(page.locator("#error")).to_contain_text("Add a filter")


def test_decimal_commas_are_refused_with_any_separator(page):
    for text in ("0,7\n1", "0,7\n0,9\n0,1", "0,7, 1", "1,5E-03\t1", "0,05,1", "ice=0,9"):
        search_vector(page, text)
        expect(page.locator("#error")).to_contain_text("decimals with a point")
    with page.expect_request("**/v1/query") as request:
        search_vector(page, "ice=0.9 sea level=0.7")
    assert request.value.post_data_json["vector"] == [0.9, 0.7, 0]


def test_index_of_r_is_no_coordinate(page):
    for text, message in [
        ("[1] 0.057 0.5", "needs 3 numbers, but has 2"),
        ("[9] 0.057 0.5", "“[9]” does not match"),
        ("[1] 0.1 0.2\n[9] 0.3", "“[9]” does not match"),
        ("[[1]]\n[1] 0.057", "does not match"),
        ("(1) 0.057 0.5", "after a closing bracket"),
    ]:
        search_vector(page, text)
        expect(page.locator("#error")).to_contain_text(message)


def test_commas_between_integers_separate_them_in_a_list_with_points(page):
    labels = list("abcdef")
    script = (
        "async ([text, labels]) => (await import('./static/vector.js')).parseVector(text, labels)"
    )
    for text in (
        "0.7, 0.9, 0,0,0,1",
        "0.7, 0.9, 0,0, 0,1",
        "0.7,0.9,0,0,\n0,1",
        "0.7 , 0.9,0,0,0,1,",
    ):
        assert page.evaluate(script, [text, labels]) == [0.7, 0.9, 0, 0, 0, 1], text
    assert page.evaluate(script, ["1, 0,0,0, 0,1", labels]) == [1, 0, 0, 0, 0, 1]
    search_vector(page, "0.7 0,9")
    expect(page.locator("#error")).to_contain_text("decimals with a point")


@pytest.mark.parametrize("button", ["Search", "Back to my topic"])
@pytest.mark.parametrize("like", ["0" * 96, "0" * 50], ids=["withdrawn", "truncated"])
def test_link_to_a_missing_source_can_be_left(page, server, like, button):
    register_titles(server, Tides=[0, 1, 0])
    search_conditions(page, server, [], like=like)
    expect(page.locator("#error")).to_be_visible()
    page.get_by_role("button", name=button).click()
    expect_titles(page, "Tides")
    assert "like" not in page.url
    expect(page.locator("#error:visible, #outdated:visible")).to_have_count(0)


def test_more_like_this_lasts_until_the_topic_changes(page, server):
    register_titles(server, Tides=[0, 1, 0], Ice=[0.9, 0, 0])
    search_vector(page, "0 1 0")
    page.get_by_role("button", name="More like this").last.click()
    expect_titles(page, "Ice", "Tides")
    expect(page.locator("#origin")).to_be_focused()
    page.get_by_label("Top").fill("1")
    page.get_by_label("Top").press("Enter")
    expect_titles(page, "Ice")
    search_vector(page, "0 2 0")
    expect_titles(page, "Tides")


def test_back_returns_to_a_reloaded_search(page):
    page.get_by_role("slider", name="ice").fill("1")
    page.reload()
    page.get_by_role("slider", name="ice").fill("2")
    page.go_back()
    expect(page.locator("#vector")).to_have_value("1, 0, 0")


def test_scroll_that_starts_on_a_slider_keeps_the_topic(browser, server):
    viewport = {"width": 390, "height": 720}
    with browser.new_page(viewport=viewport, has_touch=True, is_mobile=True) as page:
        page.goto(server.url)
        slider = page.get_by_role("slider").last
        box, session = slider.bounding_box(), page.context.new_cdp_session(page)
        for step, event in enumerate(["touchStart", *["touchMove"] * 5, "touchEnd"]):
            point = {"x": box["x"] + box["width"] * 0.8, "y": box["y"] + 8 - 20 * step}
            points = [] if event == "touchEnd" else [point]
            session.send("Input.dispatchTouchEvent", {"type": event, "touchPoints": points})
        expect(page.locator("#vector")).to_have_value("0, 0, 0")
        expect(slider).to_have_value("0")
        assert page.evaluate("location.hash") == ""
        slider.tap()
        expect(page).to_have_url(re.compile("vector=0%2C.0%2C.0.5"))


def get_facet_values(page):
    return page.locator("#facets h3:text-is('x') + ul button")


def test_facet_counts_equal_the_list_that_a_click_gives(page, server, publish_values):
    publish_values(2020, "2020", 2020, "", *"abcdefgh")
    publish_values("club", "club", "club", source="shared")
    search_conditions(page, server, [])
    expect(get_facet_values(page).first).to_have_text("2020 3")
    get_facet_values(page).filter(has_text="and 3 other values").click()
    expect(get_facet_values(page)).to_contain_text(['"" 1', "club 1", "h 1"])
    get_facet_values(page).first.press("Enter")
    expect_titles(page, "2020", '"2020"', "2020")
    expect(get_facet_values(page)).to_have_text(["2020 3"])
    expect(get_facet_values(page)).to_be_focused()
    expect(page.locator("#selections")).to_have_text("x: 2020 ×")  # noqa: RUF001


def test_facets_apply_the_tests_of_the_page(page, server, publish_values):
    publish_values("2020-01-01", "2020-01-01", "2021-01-01", "20 km")
    search_conditions(page, server, ["x gte 2020", "x lt 2021"])
    expect(get_facet_values(page)).to_have_text(["2020-01-01 2"])


def test_facets_say_when_they_are_outdated_partial_or_missing(page, server):
    register_titles(server, Ice=[1, 0, 0])
    routes = []

    def hold_facet_query(route):
        if "fields" in route.request.post_data_json:
            routes.append(route)
        else:
            route.continue_()

    def search_and_get_route(text):
        with page.expect_request(lambda request: '"fields"' in (request.post_data or "")):
            search_vector(page, text)
        expect(page.locator("#facets")).to_have_attribute("aria-busy", "true")
        while not routes:
            page.wait_for_timeout(10)
        return routes.pop()

    page.route("**/v1/query", hold_facet_query)
    error = {"error": {"code": "overloaded", "message": "busy"}}
    search_and_get_route("1 0 0").fulfill(status=429, json=error)
    expect(page.locator("#facet-problem")).to_contain_text("could not be counted")
    route = search_and_get_route("0 1 0")
    server.coordinator.missing = create_intervals(2)[1:]
    route.continue_()
    expect(page.locator("#facet-problem")).to_contain_text("partial")
    expect(page.locator("#facets")).to_have_attribute("aria-busy", "false")
    expect(page.locator("#partial")).to_be_hidden()


def test_text_with_several_alternatives_needs_no_particular_range(page):
    def answer_query(route):
        stats = {"peers_contacted": 1, "ranges_searched": 1, "rounds": 1, "searched_ranges": []}
        answer = {"results": [], "partial": True, "missing_ranges": [], "stats": stats}
        is_unavailable = "max_ranges" in route.request.post_data_json  # The nearest one is down.
        route.fulfill(status=503 if is_unavailable else 200, json=answer | {"vector": [1, 2, 3]})

    page.route("**/v1/query", answer_query)
    assert page.evaluate("""async () => {
        const url = new URL("search.js", document.querySelector("script").src);
        const { fetchAnswer } = await import(url);
        const alternative = { filter: {}, tests: [] };
        return (await fetchAnswer({ text: "ice", k: 1 }, [alternative, alternative])).partial;
    }""")


def test_download_omits_the_text_digest(page, server):
    server.register_descriptor([1, 0, 0], title="Ice", _text_digest="0")
    search_vector(page, "1 0 0")
    assert download_file(page, "CSV")[1].splitlines()[0].endswith(",partial,metadata.title")


def test_list_of_peers_stays_marked_as_outdated_while_it_is_filtered(page):
    page.route("**/v1/peers", lambda route: route.abort())
    page.locator("#peers summary").click()
    expect(page.locator("#peer-counts")).to_contain_text("outdated")
    page.locator("#peer-filter").fill("a")
    assert "outdated" in page.locator("#peer-counts").text_content()


def test_keyboard_focus_survives_the_removal_of_a_selection(page, server, publish_values):
    publish_values("a", "a", "b")
    search_conditions(page, server, [])
    get_facet_values(page).first.press("Enter")
    expect_titles(page, '"a"', '"a"')
    page.locator("#selections button").press("Enter")
    expect_titles(page, '"a"', '"a"', '"b"')
    expect(page.locator("#search")).to_be_focused()


def test_long_values_that_differ_at_the_end_can_be_told_apart(page, server, publish_values):
    page.set_viewport_size({"width": 360, "height": 640})
    values = [f"https://data.test/{'long/' * 7}{name}" for name in ("first", "second")]
    publish_values(*values, *values)
    search_conditions(page, server, [])
    expect(get_facet_values(page)).to_have_text([f"{value} 2" for value in values])
    script = "parts => parts.every((part) => part.scrollWidth <= part.clientWidth)"
    assert get_facet_values(page).locator(":scope > *").evaluate_all(script)
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def measure_contrast(text, background):
    """Return the ratio of WCAG 2 between the colours of two elements."""

    def measure_luminance(element, name):
        colour = element.evaluate(f"element => getComputedStyle(element).{name}")
        channels = [int(part) / 255 for part in re.fullmatch(r"rgb\((.*)\)", colour)[1].split(",")]
        linear = [c / 12.92 if c <= 0.04045 else ((c + 0.055) / 1.055) ** 2.4 for c in channels]
        return 0.2126 * linear[0] + 0.7152 * linear[1] + 0.0722 * linear[2] + 0.05

    luminances = measure_luminance(text, "color"), measure_luminance(background, "backgroundColor")
    return max(luminances) / min(luminances)


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_phone_shows_a_selection_that_carries_over(page, server, publish_values, scheme):
    page.set_viewport_size({"width": 360, "height": 640})
    page.emulate_media(color_scheme=scheme)
    publish_values("a", "a", "b")
    search_conditions(page, server, [])
    get_facet_values(page).first.click()
    expect_titles(page, '"a"', '"a"')
    with page.expect_request(lambda request: '"fields"' in (request.post_data or "")):
        search_vector(page, "0 1 0")
    expect(page.locator("#facets")).to_have_attribute("aria-busy", "false")
    expect(page.locator("#results li").first).to_be_in_viewport()
    expect(page.locator("#selections button")).to_be_in_viewport()
    button = get_facet_values(page).first
    assert button.bounding_box()["height"] >= 24
    assert measure_contrast(button.locator(".muted"), button) >= 4.5
