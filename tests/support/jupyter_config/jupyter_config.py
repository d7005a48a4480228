"""Makes jupyter_client reserve a kernel's TCP ports (journal/bugs/kernel-without-an-answer.md).

By default it chooses ephemeral ports and releases them, so a concurrent test may bind one before the kernel.
Jupyter applications execute this file if JUPYTER_CONFIG_PATH names its directory.
"""

from jupyter_client.connect import LocalPortCache

from recell.cluster.deployment.ports import choose_loopback_address
from recell.rpc.address import split_address

LocalPortCache.find_available_port = lambda self, ip: split_address(choose_loopback_address())[1]
