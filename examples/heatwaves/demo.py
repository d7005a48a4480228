"""Generate data, run heatwaves.ipynb, change the threshold in cell 9 and run it again.

Usage: python demo.py [--files N] [--seed N] [--directory DIRECTORY]
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from generate_data import add_data_arguments, generate_data

NOTEBOOK_PATH = Path(__file__).with_name("heatwaves.ipynb")


def run_notebook(directory: Path, threshold: float) -> None:
    """Run a copy of the notebook in `directory` with `threshold` in cell 9, and print the report."""
    source = NOTEBOOK_PATH.read_text(encoding="utf-8")
    notebook_path = directory / NOTEBOOK_PATH.name
    notebook_path.write_text(source.replace("threshold = 30.0", f"threshold = {threshold}"), encoding="utf-8")
    report_path = directory / "report.json"
    command = [sys.executable, "-m", "recell", "run", notebook_path, "-o", notebook_path]
    if exit_status := subprocess.call([*command, "--report", report_path]):
        sys.exit(exit_status)
    report = json.loads(report_path.read_text(encoding="utf-8"))
    restored = [cell["index"] for cell in report["cells"] if cell["status"] == "restored"]
    task_count = sum(cell["tasks"]["executed"] for cell in report["cells"])
    print(f"{report['wall_s']:.1f} s, {task_count} tasks executed, cells restored: {restored or 'none'}")


def main() -> None:
    parser = argparse.ArgumentParser(description="Run the heatwave notebook before and after an edit.")
    add_data_arguments(parser)
    parser.add_argument("--directory", type=Path, help="new or empty directory (default: a temporary one)")
    arguments = parser.parse_args()
    directory = arguments.directory or Path(tempfile.mkdtemp(prefix="recell-heatwaves-"))
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        parser.error(f"--directory {directory} is not an empty directory")

    print(f"Generating {arguments.files} netCDF files in {directory / 'data'}", flush=True)
    generate_data(directory / "data", arguments.files, arguments.seed)
    print("\nFirst run, with threshold = 30.0", flush=True)
    run_notebook(directory, threshold=30.0)
    print("\nSecond run, with threshold = 32.0 in cell 9", flush=True)
    run_notebook(directory, threshold=32.0)
    print(f"\nNotebook with outputs and plot: {directory / NOTEBOOK_PATH.name}")


if __name__ == "__main__":
    main()
