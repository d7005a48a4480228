"""An ordinary user could publish GC's mark records, and the next `gc` deleted a colleague's committed checkpoint.

The records say that the checkpoint is traced. With --malformed, one record has an unknown purpose, which failed every later
`gc` and `fsck`. --control publishes nothing.
"""

# cases: default --malformed

import sys

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import run_in

IS_MALFORMED = "--malformed" in sys.argv
PUBLISH_MARKS = """
import asyncio, os, sys, types
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.config import load_config
from recell.cluster.gc import marks
from recell.cluster.gc.mark_log import MarkChunk, encode_chunk, make_chunk_key, wrap_chunk
from recell.cluster.placement import get_partition_indexes
from recell.cluster.store_client import StoreClient
from recell.formats.errors import RecellError

async def publish_marks(is_malformed):
    config = load_config(os.environ["RECELL_CLUSTER"])
    print("role:", config.credential.role)
    client = await StoreClient.connect(config)
    run = await CatalogClient(client).get_head("alice/analysis")
    mark = marks.make_content_mark(marks.CHECKPOINT, run.checkpoint, run.namespace)
    (index,) = get_partition_indexes([mark], config.partition_count)
    prefixes = range(-(-(index << 16) // config.partition_count), 1 << 16)
    entry = wrap_chunk(encode_chunk(MarkChunk([(marks.ROOTED, [mark])], is_traced=True)))
    plans = [types.SimpleNamespace(purpose=1, generation=generation) for generation in range(1, 33)]
    if is_malformed:
        plans = [types.SimpleNamespace(purpose=0, generation=0)]
    try:
        await client.publish([(make_chunk_key(plan, prefixes, b"x"), entry) for plan in plans])
        print("published")
    except RecellError as error:
        print("refused:", error)
    client.close()

asyncio.run(publish_marks(sys.argv[1] == "True"))
"""


def check_committed_data(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    admin_file, alice_file, bob_file = (
        cluster.environment["RECELL_CLUSTER"],
        cluster.root / "a.toml",
        cluster.root / "b.toml",
    )
    cluster.require_command("credential", "issue", "alice", "-o", alice_file)
    cluster.require_command("credential", "issue", "bob", "-o", bob_file)
    cluster.environment["RECELL_CLUSTER"] = str(alice_file)
    (cluster.notebook_directory / "alice").mkdir()
    digest = cluster.commit_notebook("alice/analysis")
    deletion = cluster.run_command("delete", "alice/analysis", RECELL_CLUSTER=bob_file)
    require_condition(deletion.returncode, "bob may delete alice/analysis")
    if not IS_CONTROL:
        cluster.get_python_output("-c", PUBLISH_MARKS, IS_MALFORMED, RECELL_CLUSTER=bob_file)
    results = [cluster.run_command("gc", "--keep-unused", "0s", RECELL_CLUSTER=admin_file) for _ in range(2)]
    results.append(cluster.run_command("fsck", RECELL_CLUSTER=admin_file))
    actual = {
        "checkpoint": cluster.read_checkpoint("alice/analysis"),
        "exit statuses of gc, gc and fsck": [result.returncode for result in results],
    }
    return {"checkpoint": digest, "exit statuses of gc, gc and fsck": [0, 0, 0]}, actual


run_in(Deployment, check_committed_data)
