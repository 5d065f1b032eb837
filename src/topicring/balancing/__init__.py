"""Which ranges split, merge or shift, and which members vote or move. Pure."""
