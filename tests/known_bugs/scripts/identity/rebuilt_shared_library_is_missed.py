"""Work that calls a local extension module gives old results after the library that it links was rebuilt.

`model.so` is a compiled module beside the notebook, as f2py and Cython make, and links `libphysics.so`.

--cell  After `libphysics.so` is rebuilt, the import cell executes, but the cell that calls the module is restored.
        Cause (read from the code): `hash_local_module` (notebook/libraries/local_modules.py) identifies the module
        by its own file. The libraries that the loader opened are inputs of the importing cell only.
--copy  A copy of the project has a rebuilt `libphysics.so`. The cell with the task is restored, with the
        original's result.
        Cause (inferred from the status lines): a task records the library under the original's absolute path,
        which the loader derived from `$ORIGIN`, so the copy checks the original's file.
"""

import sys
import sysconfig

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

MODULE_SOURCE = """
    #include <Python.h>
    long get_albedo(void);
    static PyObject *call(PyObject *self, PyObject *arguments) { return PyLong_FromLong(get_albedo()); }
    static PyMethodDef methods[] = {{"get_albedo", call, METH_NOARGS, NULL}, {NULL}};
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "model", NULL, -1, methods};
    PyMODINIT_FUNC PyInit_model(void) { return PyModule_Create(&definition); }
"""
USE = select_case(
    {
        "--cell": "print(model.get_albedo())",
        "--copy": "print(recell.task(lambda: model.get_albedo()).submit().result())",
    }
)
DIRECTORY = "../archive" if "--copy" in sys.argv else "."
CELLS = ["import model, recell", USE]
COMPILE = f"gcc -shared -fPIC -I{sysconfig.get_path('include')} -o next.so"
BUILD_MODULE = f"{COMPILE} model.c -L. -lphysics -Wl,-rpath,'$ORIGIN' && mv next.so model.so"


def create_build_command(albedo):
    sources, name = ("physics.c model.c", "model.so") if IS_CONTROL else ("physics.c", "libphysics.so")
    write_source = f"echo 'long get_albedo(void) {{ return {albedo}; }}' > physics.c"
    return f"{write_source} && {COMPILE} {sources} && mv next.so {name}"


compare_with_reference(
    lambda site: site.write_file("model.c", MODULE_SOURCE),
    create_build_command(30),
    "true" if IS_CONTROL else BUILD_MODULE,
    Run(CELLS),
    *[f"cp *.c *.so {DIRECTORY}"] * (DIRECTORY != "."),
    f"cd {DIRECTORY} && {create_build_command(31)}",
    Run(CELLS, directory=DIRECTORY),
)
