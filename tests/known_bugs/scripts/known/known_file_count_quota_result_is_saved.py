"""A cell whose files a file-count quota refused is saved, and is restored after the quota is raised.

Trigger: `!cp` gets EDQUOT when it creates its outputs, which a `!` command ignores. A FUSE server imposes the quota.
Cause: the tracer does not see the result of the call, and tracing/outputs/destination_space.py `find_shortage`
probes only   beside a file that `may_be_truncated`.
Needs root and /dev/fuse. Extra packages: mfusepy.
--control has no quota.
"""

from harness import IS_CONTROL, Run, enter_mount_namespace, run_scenario

RUN = Run(["import os", "!cp a.txt b.txt {root}/results/", "print(len(os.listdir('{root}/results')))"])


def get_results(site):
    site.mount_fuse("results")
    site.run_shell("echo 1 > a.txt; echo 2 > b.txt" + ("" if IS_CONTROL else "; touch $ROOT/results-quota"))
    print(site.execute_run(RUN))
    site.run_shell("rm -f $ROOT/results-quota")
    print((result := site.execute_run(RUN)).log)
    return "2", result.format_answer().splitlines()[-1]


enter_mount_namespace()
run_scenario(get_results)
