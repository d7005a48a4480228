"""A revoked admin credential still admits its holder's tasks to workers that can read the cluster's keys.

Promises: SEC-13, and CHANGELOG.md, "Users' tasks cannot read the cluster's keys".
Trigger: a former administrator has a user credential and the revoked admin file. The `directory` of the user's
  cluster file names the directory that holds the revoked file.
Effect: the user's tasks run under the cluster's account, which can read authority.json.
Cause: cluster/key_access.py, `is_valid_proof`, checks neither the revocation nor the expiry of the certificate.
--control deletes the revoked file. Needs root and `setpriv`.
"""

import os

from harness import IS_CONTROL, Account, get_last_line, run_scenario

USER_ID = 61001
CELL = (
    "import os, recell\n@recell.task\ndef get_user_id():\n    return os.getuid()\nprint(get_user_id.submit().result())"
)


def check_revocation(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    account = Account(cluster, "alice", USER_ID)
    admin_path, user_path = account.home / "admin" / "cluster.toml", account.home / "cluster.toml"
    admin_path.parent.mkdir()
    cluster.require_command("credential", "issue", "alice-admin", "--role", "admin", "-o", admin_path)
    os.chown(admin_path, USER_ID, USER_ID)
    cluster.require_command("credential", "revoke", "alice-admin")
    user_path.write_text(f'directory = "{admin_path.parent}"\n{user_path.read_text()}')
    if IS_CONTROL:
        admin_path.unlink()
    return str(USER_ID), get_last_line(account.run_cells("identity", [CELL]))


run_scenario(check_revocation)
