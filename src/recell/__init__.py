"""A replay engine for notebooks whose cells fan out large distributed computations."""
