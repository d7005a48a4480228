"""In-process hooks for what system calls do not show, or show too coarsely."""
