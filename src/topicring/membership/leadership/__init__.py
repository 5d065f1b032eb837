"""What the leader of a group does besides replicating: members, load reports and handoffs."""
