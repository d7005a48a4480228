"""An S3 secret key that the notebook never mentions is saved, and a partner lab reads it from the bundle.

Trigger: the key is configured for fsspec, in FSSPEC_S3_KEY and FSSPEC_S3_SECRET or in its configuration directory.
  A variable refers to the bucket. This script uses `fsspec.get_mapper`, which sends no request.
  `xr.open_zarr("s3://...")` has the same effect.
Effect: `export` gives no warning, and the imported variable holds the author's key. docs/reruns.md says only that
  "a secret in a variable" is saved; here fsspec, not the user, put it there.
Cause: fsspec merges its configuration into `storage_options`, which AbstractFileSystem pickles. No adapter in
  fingerprint/adapters/ removes the credentials.
--control uses AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Needs s3fs.
"""

import os
import sys

from harness import IS_CONTROL, Cluster, SetupError, run_scenario, write_notebook

CELLS = ["import fsspec", "store = fsspec.get_mapper('s3://bucket/tas.zarr')"]
PRINT_OPTIONS = """
import recell
try:
    print(recell.load_checkpoint("analysis")["store"].fs.storage_options)
except recell.RecellError as error:
    print(error)
"""


def check_bundle(cluster):
    secret = os.urandom(12).hex()
    names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] if IS_CONTROL else ["FSSPEC_S3_KEY", "FSSPEC_S3_SECRET"]
    os.environ["AWS_EC2_METADATA_DISABLED"] = cluster.environment["AWS_EC2_METADATA_DISABLED"] = "true"
    cluster.start_cluster("--stores", 1, "--workers", 0)
    write_notebook(cluster.notebook_directory / "analysis.ipynb", CELLS)
    cluster.require_command(
        "run", "analysis.ipynb", "--name", "analysis", environment=dict(zip(names, ["key-id", secret], strict=False))
    )
    print("export warnings:", cluster.read_json("export", "analysis", cluster.root / "bundle")["warnings"])
    partner = Cluster(cluster.root, "partner")
    try:
        partner.start_cluster("--stores", 1, "--workers", 0)
        partner.require_command("import", cluster.root / "bundle", "--name", "analysis")
        result = partner.run_process([sys.executable, "-c", PRINT_OPTIONS])
    finally:
        partner.kill_nodes()
    if result.returncode:
        raise SetupError(result.stderr)
    print("the partner sees:", result.stdout.strip())
    return "partner_has_secret=False", f"partner_has_secret={secret in result.stdout}"


run_scenario(check_bundle)
