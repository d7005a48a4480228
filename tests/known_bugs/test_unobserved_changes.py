"""Stale answers that the manual lists as limits. Each test expects to fail only at its last assertion."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.support.dates import set_local_date
from tests.support.notebooks import Project

THREAD_LIBRARY = """
#include <pthread.h>
#include <semaphore.h>
#include <sys/stat.h>
static sem_t request, response;
static struct stat status;
static void *serve_requests(void *argument) {
    for (;;) if (!sem_wait(&request)) { stat("input.txt", &status); sem_post(&response); }
}
void start_thread(void) {
    pthread_t thread;
    sem_init(&request, 0, 0); sem_init(&response, 0, 0); pthread_create(&thread, 0, serve_requests, 0);
}
int get_size(void) { sem_post(&request); while (sem_wait(&response)); return status.st_size; }
"""


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def expect_failure(request, reason):
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    "sources",
    [
        ["now = time.time()", "print(datetime.date.fromtimestamp(now))"],
        ["print(np.array(['today'], dtype='datetime64[D]') - 1)"],
    ],
    ids=["converted in another cell", "array"],
)
def test_cell_that_computes_with_the_date_is_not_stale(project, request, sources):
    texts = []
    for is_next_day in (False, True):
        set_local_date(project, is_next_day=is_next_day)
        texts.append(project.run(["import datetime, time\nimport numpy as np", *sources]).texts[-1])
    expect_failure(request, "the reading is not recorded as an input")
    assert texts[0] != texts[1]


def test_program_that_read_an_empty_standard_input_gets_new_input(project, request):
    project.write_notebook(["import subprocess\nsubprocess.run(['cat']);"])
    command = [sys.executable, "-P", "-m", "recell", "run", project.notebook_path, "--name", project.name]
    environment = os.environ | project.environment
    outputs = [
        subprocess.check_output(command, input=text, text=True, env=environment) for text in ("", "text")
    ]
    expect_failure(request, "no byte was consumed")
    assert outputs == ["", "text"]


def test_saved_copy_fails_once_its_destination_is_a_link_to_its_source(project, request):
    source = project.write_file("grid.txt", project.name)
    project.run(["import shutil\nshutil.copyfile('grid.txt', 'copy.txt');"])
    (project.directory / "copy.txt").unlink()
    os.link(source, project.directory / "copy.txt")
    expect_failure(request, "a successful copy does not observe its destination")
    project.run(exit_code=1)


def test_saved_write_fails_once_its_directory_is_removed(project, request):
    (directory := project.directory / "results").mkdir()
    project.run([f"import pathlib\npathlib.Path('results/mean.txt').write_text({project.name!r});"])
    shutil.rmtree(directory)
    expect_failure(request, "a reused write creates its directory")
    project.run(exit_code=1)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_stat_on_an_early_native_thread_is_never_stale(project, request):
    source = project.write_file("../startup/thread.c", THREAD_LIBRARY)
    subprocess.run(["cc", "-shared", "-fPIC", "-pthread", "-o", f"{source}.so", source], check=True)
    startup = f"import ctypes\nlibrary = ctypes.CDLL('{source}.so')\nlibrary.start_thread()\n"
    project.write_file("../startup/sitecustomize.py", startup)
    project.environment["PYTHONPATH"] = str(source.parent)
    texts = []
    for size in (1, 2):
        project.write_file("input.txt", "x" * size)
        texts.append(
            project.run(["import sitecustomize as startup", "print(startup.library.get_size())"]).texts[-1]
        )
    expect_failure(request, "a native thread is active only if it reads")
    assert texts == ["1\n", "2\n"]
