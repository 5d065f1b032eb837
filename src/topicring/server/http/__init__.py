"""The HTTP API and the web page that every peer serves."""
