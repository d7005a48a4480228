"""The IPython shell in which cells run, and their outputs."""
