"""Certificates, publisher tokens and revocation."""
