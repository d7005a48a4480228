"""A cell whose background program was killed is saved with the truncated output, and restored from then on.

Symptom: the model is killed by SIGKILL after its first line, as by the OOM killer. The cell is saved, and the next
run restores its truncated output and file instead of running the model. There is no notice.

Trigger: on Linux 6.15 or later, the program outlives the shell that started it and dies within the cell, and
process 1 has not reaped it when the cell ends, as in a container without an init process. This script adopts the
orphans and leaves them unreaped. An init process that reaps after a second or two shows it too.
--loop   `%%bash` starts members with `&` and has no `wait`. The magic still waits, for their standard output.
--nohup  `os.system("nohup model &")`, and the cell then waits for the process to end.
--control keeps the shell alive with `wait`.

Former cause: `_ExitWatch.report_exit` (tracing/seccomp/listener.py) gets a status from the pidfd
only once the process has been reaped. A zombie counts as neither running nor killed.
"""

# cases: --loop --nohup

import ctypes

from tests.support.scenarios.kernels import PR_SET_CHILD_SUBREAPER
from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

# The marker is in RECELL_IGNORE_PATHS, so it stands for a cause outside the notebook.
CREATE_MODEL = """
cat > model.sh <<END
echo year 1
sleep 1
if [ -e $ROOT/ignored/is_out_of_memory ]; then kill -KILL \\$\\$; fi
echo year 2
END
touch $ROOT/ignored/is_out_of_memory
"""
WAIT = " wait" * IS_CONTROL
CELL = select_case(
    {
        "--loop": f"%%bash\nfor member in 1 2; do sh model.sh & done\n{WAIT}",
        "--nohup": f"""
            import os, time
            descriptors = os.pipe()
            os.set_inheritable(descriptors[1], True)
            os.system("nohup sh model.sh > model.log 2> /dev/null &{WAIT}")
            os.close(descriptors[1])
            os.read(descriptors[0], 1)  # Returns when the model exits.
            os.close(descriptors[0])
            time.sleep(1)
            with open("model.log") as file:
                print(file.read())
        """,
    }
)

ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
compare_with_reference(CREATE_MODEL, Run([CELL]), "rm $ROOT/ignored/is_out_of_memory", Run([CELL]))
