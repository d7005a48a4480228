"""Cuts a translated graph into tasks."""
