"""The version of the installed package."""

from importlib import metadata

RELEASE_VERSION = metadata.version("topicring")
