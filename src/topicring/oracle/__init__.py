"""Decides whether a read is allowed by a history of writes. It imports no other product code.

`topicring bench`, the fault tests and the simulator only translate their records into its terms.
"""
