"""The text encoder of an exchange. Only the modules that need the extra `text` import it."""
