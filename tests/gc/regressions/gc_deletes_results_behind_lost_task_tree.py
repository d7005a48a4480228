"""One damaged record of a checkpoint makes `gc` delete every intact task result of that cell.

Trigger: with one copy, a bit flips in the task tree of a committed cell. Then `gc` runs. A scheduled cycle does the
  same to a notebook that has not run for 14 days. The script uses recell's modules only to find that blob's digest.
Effect: `gc` exits with 0 and deletes the cell's 60 intact results, so the next run executes them all again.
Cause: cluster/gc/traversal.py, `_trace_records`, reports only a missing checkpoint manifest as UNREADABLE_CHECKPOINT.
  It skips a missing task tree, so nothing marks the entries that the tree lists.
--control damages the checkpoint's manifest instead, after which `gc` refuses to delete anything.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in, write_notebook

CELLS = [
    "import hashlib, os, recell\n@recell.task\ndef draw_sample(index):\n    return os.urandom(20_000)",
    "print(hashlib.sha256(b''.join(draw_sample.map(range(60)).result())).hexdigest()[:12])",
]
PRINT_DIGESTS = """
from recell.client.session import get_session
from recell.formats.content import get_digest
from recell.notebook.checkpoints import find_checkpoint
checkpoint = find_checkpoint(get_session(), "heat")
print(get_digest(checkpoint.manifest.cells[1].tasks).hex(), checkpoint.hex_digest)
"""


def damage_blob(cluster, digest):
    """Flip a bit in the last data byte of the blob record of `digest` (docs/storage.md has the layout)."""
    for path in (cluster.directory / "data" / "store-0").rglob("*.pack"):
        data = path.read_bytes()
        offset = data.find(digest)  # A blob is written before the records that reference it.
        if offset >= 0:
            children_size, _, data_size = (
                int.from_bytes(data[start : start + 4], "little")
                for start in range(offset + 33, offset + 45, 4)
            )
            position = offset + 53 + children_size + data_size - 1
            with open(path, "r+b") as file:
                file.seek(position)
                file.write(bytes([data[position] ^ 1]))
            return
    raise SetupError(f"no pack holds the blob {digest.hex()}")


def check_collection(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    write_notebook(cluster.notebook_directory / "heat.ipynb", CELLS)
    expected = cluster.require_command("run", "heat.ipynb").stdout.strip()
    digests = cluster.run_python("-c", PRINT_DIGESTS).stdout.split()
    cluster.require_command("cluster", "down")
    damage_blob(cluster, bytes.fromhex(digests[IS_CONTROL]))
    cluster.start_cluster()
    if "corrupt copy" not in cluster.run_command("fsck").stdout:
        raise SetupError("fsck did not find the damaged blob")
    print(cluster.run_command("gc", "--keep-unused", "0s").stdout)
    write_notebook(cluster.notebook_directory / "edited.ipynb", [CELLS[0], f"threshold = 1\n{CELLS[1]}"])
    result = cluster.require_command("run", "edited.ipynb")
    print(result.stderr)
    return expected, result.stdout.strip()


run_in(Deployment, check_collection)
