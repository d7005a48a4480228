"""`recell doctor`: check this machine and its cluster."""

import sys

import click

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.server.doctor import run_checks


@click.command()
@cluster_option
@json_option
def command(as_json: bool) -> None:
    """Check credentials, nodes, storage, environments, accounts, file systems and seccomp."""
    findings = list(run_checks())
    if as_json:
        print_json({"findings": findings})
    else:
        print_table(
            ["CHECK", "RESULT", "DETAIL"], [(item.check, item.level, item.message) for item in findings]
        )
    sys.exit(int(any(finding.level == "error" for finding in findings)))
