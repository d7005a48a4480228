"""Sessions, the task API and graph evaluation."""
