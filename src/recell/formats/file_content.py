"""The content of a file, for modules that every process imports although few ever hash one."""


def hash_file(path: str) -> bytes:
    """Return the Content that storing the file at `path` would give."""
    from recell.formats.file_locks import open_preserving_locks
    from recell.formats.merkle import hash_stream

    with open_preserving_locks(path) as file:
        return hash_stream(file)
