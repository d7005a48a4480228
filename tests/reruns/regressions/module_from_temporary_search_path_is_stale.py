"""An edit of a local module was missed if the cell found it on a search path that it did not leave in place.

The cell imports `wet/config.py` through `%run` (default), `%cd` (--chdir) or a temporary entry of `sys.path`
(--pop), or before `dry/config.py` (--loop). The check resolved the name `config` on the cell's final search path.
--control leaves `wet` on `sys.path`.
"""

# cases: default --chdir --pop --loop

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CASES = {
    "--control": "import sys\nsys.path.insert(0, 'wet')\nimport config\nrainfall = 100 * config.FACTOR",
    "--chdir": "%cd -q wet\nimport config\n%cd -q ..\nrainfall = 100 * config.FACTOR",
    "--pop": "import sys\nsys.path.insert(0, 'wet')\nimport config\nsys.path.pop(0)\nrainfall = 100 * config.FACTOR",
    "--loop": """
        import sys
        rainfall = {}
        for experiment in ("wet", "dry"):
            sys.path.insert(0, experiment)
            sys.modules.pop("config", None)
            import config
            rainfall[experiment] = 100 * config.FACTOR
        """,
}
SOURCE = next((source for option, source in CASES.items() if option in sys.argv), "%run wet/model.py")
CREATE_FILES = """
mkdir wet dry
echo 'FACTOR = 1.0' > wet/config.py
echo 'FACTOR = 0.5' > dry/config.py
printf 'import config\\nrainfall = 100 * config.FACTOR\\n' > wet/model.py
"""
if IS_CONTROL or "--loop" not in sys.argv:
    CREATE_FILES += "cp wet/config.py config.py"
RUN = Run([SOURCE, "print(rainfall)"])

compare_with_reference(CREATE_FILES, RUN, "echo 'FACTOR = 1.25' > wet/config.py", RUN)
