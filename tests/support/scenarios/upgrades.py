"""A cluster whose hosts and users can each run release 0.3.0 or the present one."""

import shutil
import subprocess

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.processes import PYTHON_MODULE_COMMAND

PREVIOUS_RELEASE_COMMIT = "5e4fb11e"
# A host runs the previous release while a file of its name is in the directory `outdated`.
REMOTE_SHELL = """
unset PYTHONPATH
if [ -e {root}/outdated/"$1" ]; then export PYTHONPATH={root}/previous/src; fi
exec sh -c "$2"
"""


class UpgradedDeployment(Deployment):
    """Starts with the previous release everywhere. Its source comes from this repository's history."""

    recell_command = PYTHON_MODULE_COMMAND

    def __init__(self, root):
        super().__init__(root)
        for name in ("previous", "outdated"):
            (root / name).mkdir()
        archive = subprocess.run(
            ["git", "archive", PREVIOUS_RELEASE_COMMIT, "src"], capture_output=True, check=True
        )
        subprocess.run(["tar", "-x", "-C", root / "previous"], input=archive.stdout, check=True)
        self.previous_path = str(root / "previous" / "src")
        self.environment |= {"PYTHONPATH": self.previous_path, "RECELL_PRELOAD": "off"}

    def write_host_options(self, lines):
        options = super().write_host_options(lines)
        (self.root / "shell.sh").write_text(REMOTE_SHELL.format(root=self.root))
        for line in lines if "PYTHONPATH" in self.environment else ():
            (self.root / "outdated" / line.split()[0]).touch()
        return options

    def install_release(self, forgotten_hosts=()):
        """Install the present release for the users, and on all hosts except `forgotten_hosts`."""
        self.environment.pop("PYTHONPATH", None)
        for path in (self.root / "outdated").iterdir():
            if path.name not in forgotten_hosts:
                path.unlink()

    def hand_over_notebook(self):
        """Run and export analysis.ipynb, and import it into a new cluster and a directory without inputs.

        Returns the last line of the author's output.
        """
        self.start_cluster("--stores", 1, "--workers", 2)
        output = self.require_command("run", "analysis.ipynb", "--name", "analysis").get_summary()
        self.require_command("export", "analysis", self.root / "bundle")
        self.require_command("cluster", "down")
        shutil.rmtree(self.directory)
        shutil.rmtree(self.notebook_directory)
        self.working_directory = self.root / "partner"
        self.working_directory.mkdir()
        self.start_cluster("--stores", 1, "--workers", 2)
        self.require_command("import", self.root / "bundle", "--name", "imported", "-o", ".")
        return output

    def upgrade_cluster(self):
        """Follow the steps of CHANGELOG.md."""
        self.require_command("cluster", "backup", self.root / "backup.json")
        self.require_command("cluster", "down")
        self.install_release()
        self.start_cluster()
