"""Authenticated, framed request and response transport."""
