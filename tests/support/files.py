"""Catalogs and exports for the tests of the file commands."""

import json

from topicring.files.export_record import PARTIAL_MARK_NAME, RECORD_NAME

HEADER = "source,v0,v1,v2,title\n"


def create_catalog(row_count):
    return HEADER + "".join(f"s{index},{index},0,0.125,Title\n" for index in range(row_count))


def decode_rows(text):
    """Return the descriptors of an export to JSON Lines, without its record and marks."""
    rows, omitted_names = map(json.loads, text.splitlines()), (RECORD_NAME, PARTIAL_MARK_NAME)
    return [{name: row[name] for name in row if name not in omitted_names} for row in rows]


def decode_record(text):
    return json.loads(text.partition("\n")[0])[RECORD_NAME]


def export_rows(run_command):
    return decode_rows(run_command("export").stdout)
