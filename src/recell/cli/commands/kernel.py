"""`recell kernel`"""

import json
import pathlib
import sys
import tempfile

import click

from recell.formats.errors import InvalidInputError


@click.group()
def command() -> None:
    """Manage the Jupyter kernel."""


@command.command("install")
@click.option("--name", default="recell", show_default=True, help="Name of the kernel.")
@click.option("--prefix", metavar="DIRECTORY", help="Install into this Jupyter prefix, not for the user.")
@click.option(
    "--cluster",
    type=click.Path(exists=True, dir_okay=False, resolve_path=True),
    help="Cluster file that the kernel uses. Default: RECELL_CLUSTER of the Jupyter server.",
)
def install_kernel(name: str, prefix: str | None, cluster: str | None) -> None:
    """Register this environment's kernel with a Jupyter server that runs in another environment."""
    from jupyter_client.kernelspec import KernelSpecManager

    specification = {
        "argv": [sys.executable, "-P", "-m", "recell.notebook.jupyter", "-f", "{connection_file}"],
        "display_name": f"Python ({name})",
        "env": {"PYTHONHASHSEED": "0"} | ({"RECELL_CLUSTER": cluster} if cluster else {}),
        "language": "python",
    }
    with tempfile.TemporaryDirectory() as directory:
        pathlib.Path(directory).chmod(0o755)
        pathlib.Path(directory, "kernel.json").write_text(json.dumps(specification, indent=2))
        try:
            path = KernelSpecManager().install_kernel_spec(directory, name, user=not prefix, prefix=prefix)
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"Cannot install the kernel {name!r}: {error}") from error
    click.echo(f"Installed the kernel {name} in {path}")
