import contextlib

import pytest

from tests.support.network_file_system import can_mount, mount_network_file_system


@pytest.fixture
def create_mount(tmp_path):
    """A factory of network mounts of `tmp_path / "server"`, taking the fields of MountOptions."""
    if not can_mount():
        pytest.skip("needs root and /dev/fuse")
    with contextlib.ExitStack() as mounts:

        def start_mount(source="server", name="mount", **options):
            return mounts.enter_context(
                mount_network_file_system(tmp_path / source, tmp_path / name, **options)
            )

        yield start_mount
