"""The content of a file, for modules that every process imports although few ever hash one."""


def hash_file(path: str) -> bytes:
    """Return the Content that storing the file at `path` would give."""
    from recell.formats.merkle import hash_stream

    with open(path, "rb") as file:
        return hash_stream(file)
