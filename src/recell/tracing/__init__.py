"""Observation and revalidation of file, environment and network access."""
