"""A library that another one finds in `sys.modules` lacks the changes of restored cells.

Trigger: `sensors.calibrate(3)` is restored. An edited cell calls `reports.get_scale()`, which looks `sensors` up in
  `sys.modules`, as optional integrations do. Both libraries are written for this case.
Cause: notebook/libraries/cell_libraries.py `_find_used_modules` follows imports, and `sys.modules` only in user code.
--control makes `reports` import `sensors`.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library

REPORTS = (
    "import sys"
    + ", sensors" * IS_CONTROL
    + "\ndef get_scale(): return getattr(sys.modules.get('sensors'), 'scale', 1)"
)
compare_with_reference(
    install_library("sensors", "scale = 1\ndef calibrate(value):\n    global scale\n    scale = value"),
    install_library("reports", REPORTS),
    *(
        Run(
            [
                "import reports, sensors",
                f"sensors.calibrate({scale})",
                f"print({factor} * reports.get_scale())",
            ]
        )
        for scale, factor in ((3, 10), (3, 20), (4, 20))
    ),
)
