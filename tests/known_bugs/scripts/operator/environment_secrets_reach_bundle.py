"""Passwords and keys that a cell loads from a private .env file are saved in plain text, and exported.

Trigger: a cell loads a .env file of mode 0600 into os.environ, as python-dotenv does. The names are DB_PASS,
  MYSQL_PWD and AZURE_STORAGE_CONNECTION_STRING, whose value has "AccountKey=". No variable holds a value.
Effect: the cell is saved and restored. The values are in the store's packs and in the exported bundle, and
  `export` gives no warning.
Cause: notebook/process/settings.py, ProcessSettings.capture_changes: `_SECRET` looks only for key, token, secret,
  passw, credential or auth in the name, or for a URL with a user. The documents state no such limit.
--control uses names that end in _PASSWORD.
"""

import os

from harness import IS_CONTROL, run_scenario, write_notebook

VALUE_PREFIXES = {
    "DB_PASS": "",
    "MYSQL_PWD": "",
    "AZURE_STORAGE_CONNECTION_STRING": "AccountName=lab;AccountKey=",
}
CELLS = [
    "import os, pathlib",
    "os.environ.update(line.split('=', 1) for line in pathlib.Path('../.env').read_text().split())",
    "total = 1 + 1",
]


def check_secrets(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    secrets = {name: os.urandom(12).hex() for name in VALUE_PREFIXES}
    suffix = "_PASSWORD" if IS_CONTROL else ""
    path = cluster.root / ".env"
    path.write_text("".join(f"{name}{suffix}={VALUE_PREFIXES[name]}{secrets[name]}\n" for name in secrets))
    path.chmod(0o600)
    write_notebook(cluster.notebook_directory / "analysis.ipynb", CELLS)
    cluster.require_command("run", "analysis.ipynb", "--name", "analysis")
    print(cluster.require_command("run", "analysis.ipynb", "--name", "analysis").stderr)
    print("export warnings:", cluster.read_json("export", "analysis", cluster.root / "bundle")["warnings"])
    data = b"".join(pack.read_bytes() for pack in (cluster.root / "bundle" / "packs").iterdir())
    leaked_names = [name for name, secret in secrets.items() if secret.encode() in data]
    return "secrets in the bundle: []", f"secrets in the bundle: {leaked_names}"


run_scenario(check_secrets)
