"""The date as an input of the work that computes with it."""
