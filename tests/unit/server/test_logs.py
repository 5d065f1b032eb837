import json
import logging

from topicring.server.logs import JsonFormatter


def test_record_is_one_json_line_with_extra_fields():
    error = ValueError("invalid value")
    record = logging.makeLogRecord(
        {"msg": "source %s", "args": ('a\n"b',), "exc_info": (ValueError, error, None), "term": 7}
    )
    line = JsonFormatter("oslo").format(record)
    fields = json.loads(line)
    assert "\n" not in line
    assert (fields["peer"], fields["message"], fields["term"]) == ("oslo", 'source a\n"b', 7)
    assert "invalid value" in fields["exception"]
