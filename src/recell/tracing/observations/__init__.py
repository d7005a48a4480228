"""Turning an access log into observations (resolution.py), and checking them later (validation.py)."""
