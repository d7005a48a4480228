"""Classifying the operations of running work into an access log. Start at recorder.py."""
