"""The topicring command."""
