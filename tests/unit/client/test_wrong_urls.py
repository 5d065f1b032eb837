"""A 404 for a path is not the absence of a descriptor."""

import pytest

from tests.support.client.scripted_replies import ScriptedShell, create_error
from topicring import InvalidRequestError, NotFoundError, OutcomeUnknownError, TopicringError


@pytest.mark.parametrize("prefix", ["/v1", "/api", "/v1/descriptors", "/static"])
def test_wrong_prefix_is_named_or_skipped(client_type, server, prefix):
    descriptor_id, url = server.register_descriptor([1, 2, 3], "s"), server.url + prefix
    for send_request in (
        lambda client: client.get(descriptor_id),
        lambda client: client.query(like=descriptor_id),
        lambda client: client.delete("0" * 96),
        lambda client: client.register([1, 2, 3], "s"),
    ):
        with client_type(url, server.token) as client:
            with pytest.raises(InvalidRequestError, match=url):
                send_request(client)
            client.settle_writes()
        with client_type([url, server.url], server.token) as client:
            send_request(client)


def test_gateway_with_the_same_error_code_is_no_peer():
    response = create_error(NotFoundError)
    with pytest.raises(TopicringError, match="unexpected response") as raised:
        ScriptedShell(response).read_resource()
    assert not isinstance(raised.value, NotFoundError)
    with pytest.raises(OutcomeUnknownError):
        ScriptedShell(response).register_row()
