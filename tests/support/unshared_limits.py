"""Runs a peer that never gossips institutions' certificates, and thus their limits."""

import runpy
from unittest import mock

from topicring.gossip.gossip import Gossip
from topicring.server.renewals import INSTITUTION_SET_NAME


def main():
    share_set = Gossip.share_set

    def share_other_set(gossip, name, *arguments, **options):
        if name != INSTITUTION_SET_NAME:
            share_set(gossip, name, *arguments, **options)

    with mock.patch.object(Gossip, "share_set", share_other_set):
        runpy.run_module("topicring", run_name="__main__")


if __name__ == "__main__":
    main()
