"""Histories of an exchange that `topicring bench` has loaded with too many rows for a baseline."""
