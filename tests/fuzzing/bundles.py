"""Moves a generated notebook to a partner on another cluster, through `export` and `import`."""

import re

from tests.support.notebooks import Project

# An input that the author never used is unknown to a bundle, so the partner's result could rightly differ.
PREAMBLE = ["print([len(pathlib.Path(path).read_bytes()) for path in sorted(glob.glob('data/*'))])"]
# The error of recell, or that of a statement that opened an absent input.
ABSENT_INPUT_MESSAGE = re.compile(r"The result is not valid|\bdata/i\d\.|\blatest\.link\b|directory: 'data'")


def choose_options(generator):
    """Return random options of `export` and of `import`."""
    return [
        [option for option in options if generator.random() < 0.5]
        for options in (["--with-inputs", "--thin"], ["--attach"])
    ]


def transfer_project(author, directory_name, cluster_file, export_options, import_options):
    """Return the project that a partner gets by importing the last run of `author` into `cluster_file`."""
    bundle_path = author.root / f"{directory_name}-bundle"
    author.run_command("export", author.name, bundle_path, *export_options)
    partner = Project(author.root, directory_name)
    partner.environment = author.environment | {
        "RECELL_CLUSTER": str(cluster_file),
        "RECELL_HOME": str(author.root / f"{directory_name}-home"),
        "RECELL_NAME": partner.name,
    }
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", ".", *import_options)
    return partner
