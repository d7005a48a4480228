"""A fix that the user makes in an installed package's file reruns nothing.

Trigger: a constant is corrected in site-packages, without a new version.
Cause: fingerprint/environment.py identifies a distribution from an index by its version alone.
--control also raises the version.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library

RUN = Run(["import physics", "print(2 * physics.GRAVITY)"])
UPGRADE = "; sed -i s/1.0/1.1/ physics-1.0.dist-info/METADATA; mv physics-1.0.dist-info physics-1.1.dist-info"
compare_with_reference(
    install_library("physics", "GRAVITY = 10"),
    RUN,
    "cd $ROOT/site-packages; echo 'GRAVITY = 9.81' > physics.py" + UPGRADE * IS_CONTROL,
    RUN,
)
