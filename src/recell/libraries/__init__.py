"""What recell knows about particular libraries, and the means to hook into them without importing them."""
