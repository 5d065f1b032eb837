from topicring.model.manifest import Manifest


def test_topic_space_may_have_a_character_that_only_a_newer_python_knows():
    assert Manifest(exchange_id="test", topic_space="\U00031350", requires_topic_space=True)
