"""Node assembly, launchers and the dashboard."""
