"""`python -m topicring` is the `topicring` command."""

from topicring.cli.main import main

if __name__ == "__main__":
    main(prog_name="topicring")
