"""The notebook's variables in this process: observing, loading and capturing them."""
