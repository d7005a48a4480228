"""Canonical serialization of values, and identity of code and environment."""
