"""A worker node: pulls leases, runs them in task processes and saves their results."""
