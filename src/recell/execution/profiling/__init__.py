"""Where the time of a run's tasks went, and what its running tasks print (journal/profiles.md)."""
