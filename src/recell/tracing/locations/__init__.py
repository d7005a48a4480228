"""Making paths valid in another copy of the notebook, or at another site. Start at paths.py."""
