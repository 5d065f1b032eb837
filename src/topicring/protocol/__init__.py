"""What peers send to each other and append to their logs: messages, methods and commands."""
