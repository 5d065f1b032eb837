# Fewer appends: batching, compression and standby members
