"""The page's facets and newer conditions, in a real browser on a real cluster."""

import re

import pytest
from playwright.sync_api import expect

from tests.support.browser import launch_browser
from topicring import Client, LocalCluster

ROW_COUNT = 60


@pytest.fixture(scope="module")
def page(tmp_path_factory):
    metadata = [
        {
            "title": f"{'ERA5' if row % 20 == 7 else 'Sea-ice'} set {row}",
            "licence": ("CC0", "<b>MIT</b>", "CC0, or other")[row % 3],
            "year": 2020 + row % 2,
            "tags": [f"a{row % 2}", f"b{row % 5}"],
            "place": {"city": "Oslo"} if row % 10 == 0 else None,
        }
        for row in range(ROW_COUNT)
    ]
    directory = tmp_path_factory.mktemp("cluster")
    with launch_browser() as browser, LocalCluster(3, directory, dimensions=2) as cluster:
        with Client(cluster.urls, cluster.token) as client:
            vectors = [[row / ROW_COUNT, 0] for row in range(ROW_COUNT)]
            client.register_many(vectors, [f"s{row}" for row in range(ROW_COUNT)], metadata)
        page, errors = browser.new_page(base_url=cluster.urls[0]), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def expect_rows(page, rows):
    expect(page.locator("#results .source")).to_have_text([f"s{row}" for row in rows])


def get_values(page, name):
    return page.locator(f"#facets h3:text-is('{name}') + ul button")


def test_a_click_on_a_facet_filters(page):
    page.goto("/#vector=0,0&k=10")
    expect(page.locator("#facet-scope")).to_have_text("In the nearest 60 descriptors")
    expect(get_values(page, "licence")).to_have_text(
        ["<b>MIT</b> 20", "CC0 20", "CC0, or other 20"]
    )
    for name, value, rows in (
        ("licence", "CC0, or other 20", range(2, 30, 3)),
        ("tags", "a1 10", range(5, 60, 6)),
        ("tags", "b0 2", [5, 35]),
    ):
        get_values(page, name).filter(has_text=value).click()
        expect_rows(page, rows)
    page.reload()
    expect_rows(page, [5, 35])
    expect(get_values(page, "year")).to_have_text(["2021 2"])
    page.locator("#selections").get_by_role("button", name="licence").click()
    expect_rows(page, range(5, 60, 10))
    page.go_back()
    expect_rows(page, [5, 35])


@pytest.mark.parametrize(
    ("conditions", "is_any", "rows"),
    [
        ([("title", "has words", "set era5")], False, [7, 27, 47]),
        ([("/place/city", "is", "Oslo"), ("year", "≤", "2020")], False, range(0, 60, 10)),
        (
            [("place", "is present", ""), ("title", "has words", "ERA5")],
            True,
            [0, 7, 10, 20, 27, 30, 40, 47, 50],
        ),
        ([("place", "is missing", ""), ("/tags/1", "is", "b0")], False, range(5, 60, 10)),
    ],
)
def test_conditions(page, conditions, is_any, rows):
    page.goto("/#vector=0,0&k=10")
    page.reload()
    page.get_by_text("Filters", exact=True).click()
    for field, operator, value in conditions:
        page.get_by_role("button", name="Add a metadata condition").click()
        page.get_by_label("Metadata field").last.fill(field)
        page.get_by_label("Operator").last.select_option(label=operator)
        if value:
            page.get_by_label("Value", exact=True).last.fill(value)
    if is_any:
        page.get_by_label("Any one field may match").check()
    page.get_by_role("button", name="Search").click()
    expect_rows(page, rows)
    expect(page.locator("#facet-scope")).to_have_text(re.compile(f" {len(rows)} descriptors"))
