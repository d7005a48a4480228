"""`recell verify`: executing a notebook afresh, and comparing it with a checkpoint. Start at verifier.py."""
