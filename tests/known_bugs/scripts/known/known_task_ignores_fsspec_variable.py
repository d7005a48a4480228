"""A task ignores the client's FSSPEC_* variables, and reads another file than the notebook does.

Trigger: FSSPEC_REFERENCE points a kerchunk reference file at v2. The cell reads v2 and the task v1.
Cause: fsspec reads the variables at import, which execution/child/fork_server.py `_import_modules` does under the
worker's environment. tracing/environment/variables.py `_SESSION_VARIABLE` exempts FSSPEC*, so nothing imports it
again.
--control passes the same setting as an argument.
"""

import json

from harness import IS_CONTROL, Run, compare_with_reference

REFERENCES = {"version": 1, "templates": {"release": "v1"}, "refs": {"mean": ["{{release}}/mean.txt", 0, 2]}}
OPTIONS = json.dumps({"template_overrides": {"release": "v2"}})
READER = f"""
def read_mean():
    return int(fsspec.filesystem("reference", fo="references.json", **{OPTIONS if IS_CONTROL else {}}).cat("mean"))
print("cell", read_mean(), "task", recell.task(read_mean).submit().result())
"""
compare_with_reference(
    f"mkdir v1 v2; echo 11 > v1/mean.txt; echo 22 > v2/mean.txt; echo '{json.dumps(REFERENCES)}' > references.json",
    Run(["import fsspec, recell", "print(recell.task(lambda: bool(fsspec.__version__)).submit().result())"]),
    Run(["import fsspec, recell", READER], {} if IS_CONTROL else {"FSSPEC_REFERENCE": OPTIONS}),
    refusal_pattern="FSSPEC",
)
