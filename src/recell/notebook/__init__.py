"""Cell records, namespace tracking, checkpoints, the headless runner and the Jupyter kernel."""
