"""A file that an earlier cell's thread or program writes is saved as the output of whichever cell is running.

Trigger: start a program or a thread in the background, do unrelated work in the next cell, then wait for it. After a
threshold edit, the restored unrelated cell overwrites the new file with the old one, and the last cell reads that.
Cause: the tracer attributes every write during a cell to that cell. notebook/process/background_work.py,
`BackgroundWork.capture_jobs`, makes an overlapping cell volatile only for a thread that can reach a variable.
"""

from harness import IS_CONTROL, run_scenario

STARTERS = {
    "program": (
        "job = subprocess.Popen(f'sleep {delay}; cp {threshold}.txt program.txt', shell=True)",
        "job.wait();",
    ),
    "thread": (
        "job = threading.Timer(delay, shutil.copy, [f'{threshold}.txt', 'thread.txt'])\njob.start()",
        "job.join()",
    ),
}


def get_results(site):
    actual = {}
    for threshold in ("30", "35"):
        site.write_file(f"{threshold}.txt", threshold)
    for name, (start, wait) in STARTERS.items():
        sources = [
            "import shutil, subprocess, threading, time\ndelay = 1.5",
            "threshold = 30",
            f"{start}\n{wait}" if IS_CONTROL else start,
            f"time.sleep(4)\ntitle = '{name}'",
            f"{wait}\nprint(open('{name}.txt').read())",
        ]
        site.write_notebook(sources)
        kernel = site.start_kernel()
        kernel.execute_cells(sources)
        kernel.stop_kernel()
        sources[1:3] = "threshold = 35", f"{start}\n{wait}"
        site.write_notebook(sources)
        actual[name] = site.run_notebook()[0]
    return dict.fromkeys(actual, "35"), actual


run_scenario(get_results)
