"""A task receives a palette image without its palette, although a plain pickle of the image is complete.

Probable cause: fingerprint/verification.py `_repair_payload` sets attributes on the unpickled object. Their
relation to its native state cannot be checked, and a task accepts such a value.
Control: the image is converted to RGB before it is submitted.
"""

import os
import subprocess
import sys
import tempfile

PROGRAM = """
import sys, recell
from PIL import Image

def read_colour(image):
    return image.convert("RGB").getpixel((0, 0))

image = Image.new("P", (2, 2))
image.putpalette([200, 30, 10])
if "--control" in sys.argv:
    image = image.convert("RGB")
print(recell.task(read_colour).submit(image).result())
"""

with tempfile.TemporaryDirectory() as directory:
    environment = {name: value for name, value in os.environ.items() if not name.startswith("RECELL_")}
    options = {
        "cwd": directory,
        "env": environment | {"RECELL_HOME": f"{directory}/home"},
        "capture_output": True,
    }
    try:
        result = subprocess.run([sys.executable, "-c", PROGRAM, *sys.argv[1:]], text=True, timeout=200, **options)
    finally:
        subprocess.run(["recell", "cluster", "down"], **options)
expected, actual = "(200, 30, 10)", result.stdout.strip() or result.stderr[-300:]
print(f"expected: {expected}\nactual: {actual}")
sys.exit(actual != expected)
