"""Work is observed and staged alike on old kernels and in containers, or else is never reused."""

import os
import signal
import sys
import textwrap

import psutil
import pytest

from recell.tracing.seccomp.kernel import supports_notification
from tests.support.cluster import wait_until
from tests.support.kernel_restrictions import get_command_prefix
from tests.support.traced_process import TracedProcess, read_tree

pytestmark = pytest.mark.skipif(os.uname().machine != "x86_64", reason="the filters are for x86-64")

PRINT_TRANSPORT = "from recell.tracing.tracer import start_tracer; print(start_tracer().transport)"


@pytest.fixture(params=["none", "linux-4.18", "linux-5.14", "docker", "other-listener"])
def restricted_process(directory, request):
    if request.param == "other-listener" and not supports_notification():
        pytest.skip("this kernel uses ptrace whether or not there is another listener")
    with TracedProcess(directory, *get_command_prefix(request.param)) as process:
        yield process


def run_task(process, source):
    return process.execute(textwrap.dedent(source), stage_writes=True)


def test_native_read_is_an_input(restricted_process, directory):
    (directory / "input.txt").write_text("1")
    execution = restricted_process.execute("import ctypes; ctypes.CDLL(None).fopen(b'input.txt', b'r')")
    assert not execution.describe_changes()
    (directory / "input.txt").write_text("22")
    assert execution.describe_changes()


def test_task_and_its_descendants_see_staged_files(restricted_process, directory):
    (directory / "settings").write_text("old")
    source = """
        Path('settings').write_text('new ')
        Path('part').touch()
        output = subprocess.check_output('(cat settings &) | cat > copy; cat copy; ls', shell=True)
        descriptor = os.open('.', os.O_RDONLY)
        result = sorted(glob.glob('*')), [sorted(os.listdir(descriptor)) for _ in range(2)], output.split()
        os.close(descriptor)
    """
    execution = run_task(restricted_process, source)
    names = ["copy", "part", "settings"]
    assert execution.result == (names, [names, names], [b"new", b"copy", b"part", b"settings"])
    assert not execution.list_reasons()
    assert (directory / "settings").read_text() == "old" and not (directory / "copy").exists()


def test_signals_neither_repeat_nor_fail_staged_calls(restricted_process):
    source = """
        import signal
        signals = []
        signal.signal(signal.SIGALRM, lambda *_: signals.append(1))
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
        for index in range(300):
            open(f'{index}.new', 'x').close()
            os.rename(f'{index}.new', f'{index}.done')
        signal.setitimer(signal.ITIMER_REAL, 0)
        result = len(glob.glob('*.done')), bool(signals)
    """
    assert run_task(restricted_process, source).result == (300, True)


def test_signals_during_the_transfer_of_a_large_log(restricted_process):
    source = """
        import signal
        for index in range(3000):
            os.path.exists(f'{index:0200}')
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    """
    assert len(run_task(restricted_process, source).log.inputs) >= 3000


def test_staged_descriptor_has_the_requested_flags_and_mode(restricted_process):
    source = """
        descriptor = os.open('object', os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_NOFOLLOW, 0o400)
        os.write(descriptor, b'1')
        result = os.get_inheritable(descriptor), os.stat('object').st_mode & 0o777, Path('object').read_text()
        os.close(descriptor)
    """
    assert run_task(restricted_process, source).result == (False, 0o400, "1")


def test_exec_from_a_secondary_thread_stays_observed(restricted_process):
    program = "import os, threading; threading.Thread(target=os.execlp, args=('cat', 'cat', 'out')).start()"
    source = (
        f"Path('out').write_text('1'); result = subprocess.check_output([sys.executable, '-c', {program!r}])"
    )
    assert run_task(restricted_process, source).result == b"1"


def test_killing_threads_inside_staged_calls_leaves_the_supervisor_working(restricted_process):
    source = """
        import signal, threading, time
        def write_forever(name):
            while True:
                open(name, 'w').close()
        for attempt in range(10):
            if not (process_id := os.fork()):
                threading.Thread(target=write_forever, args=['first']).start()
                write_forever('second')
            time.sleep(0.02)
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)
    """
    run_task(restricted_process, source)
    execution = run_task(restricted_process, "Path('out').write_text('1'); result = Path('out').read_text()")
    assert execution.result == "1" and not execution.list_reasons()


def test_job_control_stops_and_continues_a_subprocess(restricted_process):
    source = """
        import select, signal
        child = subprocess.Popen('cat', stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        child.send_signal(signal.SIGSTOP)
        status = os.waitpid(child.pid, os.WUNTRACED)[1]
        child.stdin.write(b'1')
        has_run = bool(select.select([child.stdout], [], [], 0.2)[0])
        child.send_signal(signal.SIGCONT)
        result = os.WIFSTOPPED(status), has_run, child.communicate()[0]
    """
    assert run_task(restricted_process, source).result == (True, False, b"1")


def test_supervisor_serves_an_orphan_and_then_exits(restricted_process, directory):
    os.mkfifo(directory / "pipe")
    restricted_process.execute("pass")
    (supervisor,) = psutil.Process(restricted_process.process.pid).children()
    restricted_process.execute("subprocess.Popen('cat pipe; touch done; sleep 600', shell=True, stdin=-3)")
    os.kill(restricted_process.process.pid, signal.SIGKILL)
    (directory / "pipe").write_text("")
    wait_until((directory / "done").exists)
    os.killpg(restricted_process.process.pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{supervisor.pid}/exe"))


@pytest.mark.parametrize("tracer", ["seccomp", "ptrace"])
def test_process_with_unreadable_memory_sees_the_files_that_the_task_wrote(directory, tracer):
    (directory / "settings").write_text("old")
    program = "import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0); print(open('settings').read())"
    source = f"""
        Path('settings').write_text('new')
        result = subprocess.check_output([sys.executable, '-c', {program!r}])  # Not dumpable
    """
    with TracedProcess(directory, *get_command_prefix("docker"), RECELL_TRACER=tracer) as process:
        execution = run_task(process, source)
    assert execution.result == b"new\n"
    assert "could not be observed" in execution.list_reasons()[0]


@pytest.mark.parametrize("stage_writes", [False, True])
def test_all_work_is_volatile_without_interception(directory, stage_writes):
    with TracedProcess(directory, *get_command_prefix("no-interception")) as process:
        for source in ("pass", "import cryptography.x509", "Path('out').write_text('1')"):
            assert "cannot be observed" in process.execute(source, stage_writes).list_reasons()[0]
    assert read_tree(directory) == {"out": b"1"}


@pytest.mark.parametrize("inner_tracer", ["seccomp", "ptrace"])
def test_nested_tracer_leaves_the_observation_to_the_outer_one(any_process, directory, inner_tracer):
    (directory / "input.txt").write_text("1")
    program = PRINT_TRANSPORT + "; open('input.txt').read()"
    command = ["env", f"RECELL_TRACER={inner_tracer}", sys.executable, "-c", program]
    execution = any_process.execute(f"result = subprocess.check_output({command})")
    assert execution.result == b"None\n"
    assert any(item.subject.endswith("input.txt") for item in execution.trace.observations)
