"""A peer-to-peer index that finds data sources by topic."""
