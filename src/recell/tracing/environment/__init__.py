"""Environment variables, programs, and installed libraries and their imports, as inputs."""
