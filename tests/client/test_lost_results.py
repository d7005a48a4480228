"""Every copy of a result is corrupted on disk while the cluster is down."""

import pytest

from tests.support.notebooks import Project

MARKER = b"content-to-lose"


def build_cells(suffix_expression):
    return [
        "import hashlib, os, recell",
        "@recell.task\ndef produce():\n    COUNT('produce')\n"
        f"    return {MARKER[::-1]!r}[::-1] * 100 + {suffix_expression}\n"
        "ref = produce.submit()",
        "@recell.task\ndef consume(data, label):\n    COUNT(label)\n    return hashlib.md5(data).hexdigest()",
        "print(consume.submit(ref, 'first').result())",
    ]


def corrupt_every_copy(cluster):
    cluster.stop()
    paths = [path for path in cluster.path.glob("data/**/*.pack") if MARKER * 100 in path.read_bytes()]
    assert len(paths) == 2
    for path in paths:
        path.write_bytes(path.read_bytes().replace(MARKER * 100, MARKER.upper() * 100))
    cluster.start()


@pytest.mark.parametrize("is_deterministic", [True, False])
def test_lost_result_is_recomputed_and_descendants_are_never_mixed(
    create_cluster, tmp_path, is_deterministic
):
    cluster = create_cluster()
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    cells = build_cells("b'fixed'" if is_deterministic else "os.urandom(8)")
    original = project.run(cells).texts[3]
    corrupt_every_copy(cluster)

    result = project.run([*cells, "print(consume.submit(ref, 'second').result())"])

    assert result.texts[3] == result.texts[4]
    assert (result.texts[3] == original) == is_deterministic
    assert result.counts == {"produce": 1, "second": 1} | ({} if is_deterministic else {"first": 1})
