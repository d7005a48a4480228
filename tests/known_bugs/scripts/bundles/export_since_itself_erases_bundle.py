"""`export --since` deletes the data packs of a finished bundle if the base is that bundle under another path.

Trigger: an export job runs `export NAME bundles/DATE --since bundles/latest`, then points the link `latest` at the new
bundle. It is run a second time on the same date. The command exits with 0, and the bundle then lacks its results and
names a base that no longer exists.
Cause: bundle/exporter.py compares URLs as text to refuse a bundle as its own base. `_check_location` accepts the
finished bundle of the same checkpoint, and bundle/writer.py, `finish_bundle`, removes every pack that is not listed.
Control: the base is given by the destination's own path, which is refused.
"""

from harness import run_check, write_notebook


def run_scenario(workspace, is_control):
    author, partner = (workspace.start_site(name, store_count=1, worker_count=0) for name in ("author", "partner"))
    path = write_notebook(author.directory / "heat.ipynb", ["import os\nensemble = os.urandom(3_000_000)"])
    author.require_output(path, "--name", "lab/heat")
    bundle, link = workspace.root / "bundles" / "2027-01-08", workspace.root / "bundles" / "latest"
    author.require_command("export", "lab/heat", bundle)
    link.symlink_to(bundle.name)
    author.run_command("export", "lab/heat", bundle, "--since", bundle if is_control else link)
    process = partner.run_command("import", bundle)
    return (
        "import exit status 0",
        f"import exit status {process.returncode} {process.stderr.strip()[-200:]}",
        process.returncode == 0,
    )


run_check(run_scenario)
