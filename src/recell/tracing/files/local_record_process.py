"""A program that compares the stat signatures in a record of observations, on several cores.

Its arguments are the directory that holds msgspec and a process count. It reads the root directories, the
devices of local disks and the observations from standard input, and writes the observations that it did not
prove to standard output. It imports nothing of recell, so that it starts in a few milliseconds.
"""

import mmap
import os
import struct
import sys

_FILE_KIND = 1
# As files.signatures.get_signature.
_pack_signature = struct.Struct("<qqqQ").pack

_Observation = tuple[int, str, bytes, bytes]


def _mark_untouched_files(
    observations: list[_Observation],
    indexes: range,
    roots: dict[str, str],
    devices: set[int],
    is_untouched: mmap.mmap,
) -> None:
    user = os.getuid()
    for index in indexes:
        kind, subject, _, signature = observations[index]
        root, _, relative_path = subject.partition("/")
        if kind == _FILE_KIND and root in roots:
            path = f"{roots[root]}/{relative_path}"
            try:
                status = os.stat(path)
            except OSError:
                continue
            present = _pack_signature(status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino)
            if present == signature and status.st_dev in devices and status.st_ctime_ns % 1_000_000_000:
                is_own = status.st_uid == user and status.st_mode & 0o400 != 0
                is_untouched[index] = is_own or os.access(path, os.R_OK)


def main() -> None:
    sys.path.append(sys.argv[1])
    import gc

    from msgspec import msgpack

    gc.disable()
    roots, devices, observations = msgpack.decode(
        sys.stdin.buffer.read(), type=tuple[dict[str, str], set[int], list[_Observation]]
    )
    count, process_count = len(observations), int(sys.argv[2])
    is_untouched = mmap.mmap(-1, count)
    for index in range(process_count):
        if os.fork() == 0:
            indexes = range(count * index // process_count, count * (index + 1) // process_count)
            _mark_untouched_files(observations, indexes, roots, devices, is_untouched)
            os._exit(0)
    for _ in range(process_count):
        os.wait()
    unproven = [item for item, flag in zip(observations, is_untouched[:], strict=True) if not flag]
    sys.stdout.buffer.write(msgpack.encode(unproven))
    sys.stdout.close()
    os._exit(0)


if __name__ == "__main__":
    main()
