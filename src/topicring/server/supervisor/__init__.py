"""`serve --workers`: several peers with one credential, one pair of ports and one parent."""
