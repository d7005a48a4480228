"""`export --since` writes a bundle whose `import -o` fails every time, after it has committed.

Trigger: a cell writes an intermediate only if it is absent. The first run is exported and imported. The author edits a
later cell, runs again and exports `--since` the first bundle. The partner imports that into a new directory, because the
old one has another version of the notebook. `inspect --verify` accepts the bundle.
Cause, before the fix: the second run reads the intermediate, so `_build_manifest` (bundle/exporter.py) lists it in
`input_files`, while `Exporter.export_run` omits its blobs, which the base holds. `Extractor._write_file`
(bundle/extraction.py) reads only from the bundle.
Control: the second export has no `--since`.
"""

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
    create_site,
    edit_cells,
    require_results,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.reference import list_results
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import os, numpy",
    "if not os.path.exists('climatology.npy'):\n    numpy.save('climatology.npy', numpy.arange(10_000))",
    "threshold = 1\nprint('RESULT', (numpy.load('climatology.npy') < threshold).sum())",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_cells(author, SOURCES)
    require_results(author)
    transfer_bundle(author, partner)
    edit_cells(author, "threshold = 1", "threshold = 2")
    expected = require_results(author)
    update_path, directory = sites.root / "update", partner.directory.with_name("updated")
    author.require_command(
        "export", NAME, update_path, *([] if IS_CONTROL else ["--since", sites.root / "author-bundle"])
    )
    if (process := partner.run_command("import", update_path, "-o", directory)).returncode:
        return expected, process.get_summary()
    return expected, list_results(partner.run_command("run", directory / FILE_NAME, "--name", NAME))


run_in(Sites, run_scenario)
