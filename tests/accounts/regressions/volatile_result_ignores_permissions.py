"""A volatile result, an exception or a failed task's output reaches a user who cannot read its input.

Trigger: the workers' service account can read a directory of mode 0750, and bob cannot. bob runs ordinary tasks:
  one with cache=False that opens a symbolic link into it; one with cache=False, and one that raises, whose nested
  task reads the file; and one that prints the file and then exceeds its timeout.
Effect: bob receives the content. His own process would raise PermissionError.
Cause: execution/worker/abandonment.py checks only the attempt's own `log.inputs`, and nothing if the attempt has no
  log. tracing/outputs/accounts.py, find_denied_input, examines the parents of a link but not those of its target.
--control reads the file directly, with no link, nested task or timeout.
Needs root and `setpriv`; other accounts must be able to run this Python.
"""

# requires: accounts

import os

from tests.support.scenarios.deployment import Account, Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

DATA_GROUP_ID = 61200


def check_permissions(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    content, path, link = (
        os.urandom(8).hex(),
        cluster.root / "restricted" / "value.txt",
        cluster.root / "latest.txt",
    )
    path.parent.mkdir(0o750)
    os.chown(path.parent, 0, DATA_GROUP_ID)
    path.write_text(content)
    link.symlink_to(path)
    Account(cluster, "service", 61001, [DATA_GROUP_ID]).start_worker()
    bob = Account(cluster, "bob", 61003)
    direct_read = f"open('{path}').read()"
    link_read = direct_read if IS_CONTROL else f"open('{link}').read()"
    nested_read = direct_read if IS_CONTROL else "read_file.submit().result()"
    cases = {
        "link": ("cache=False", f"return {link_read}"),
        "nested_volatile": ("cache=False", f"return {nested_read}"),
        "nested_exception": ("retries=0", f"raise ValueError({nested_read})"),
        "timeout": (
            "retries=0" if IS_CONTROL else "timeout=2",
            f"print({direct_read}, flush=True); time.sleep(4); raise ValueError()",
        ),
    }
    leaking_cases = []
    for name, (options, body) in cases.items():
        result = bob.run_cells(
            name,
            [
                f"import recell, time\n@recell.task\ndef read_file():\n    return {direct_read}",
                f"@recell.task({options})\ndef load_value():\n    {body}",
                "print(load_value.submit().result())",
            ],
        )
        if content in result.stdout + result.stderr:
            leaking_cases.append(name)
    return "cases that return the content: []", f"cases that return the content: {leaking_cases}"


run_in(Deployment, check_permissions)
