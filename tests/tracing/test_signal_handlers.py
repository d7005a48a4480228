"""A signal can fail a file operation of native code, so the work that handled it is not saved."""

import pytest

from recell.tracing.seccomp.kernel import supports_notification
from tests.support.traced_process import TracedProcess

SET_HANDLER = "import signal\ndef handle(*_): pass\nsignal.signal(signal.SIGUSR1, handle)\n"
SEND_SIGNAL = "subprocess.run(['sh', '-c', f'kill -USR1 {os.getpid()}'])"


@pytest.mark.parametrize(
    ("tracer", "statement", "is_volatile"),
    [
        ("seccomp", SEND_SIGNAL, True),
        ("seccomp", "pass", False),
        ("seccomp", f"signal.siginterrupt(signal.SIGUSR1, False); {SEND_SIGNAL}", False),
        ("ptrace", SEND_SIGNAL, False),
    ],
    ids=["signal", "no signal", "SA_RESTART", "ptrace"],
)
def test_work_is_volatile_if_a_signal_could_interrupt_it(directory, tracer, statement, is_volatile):
    if tracer == "seccomp" and not supports_notification():
        pytest.skip("the kernel has no notifications")
    with TracedProcess(directory, RECELL_TRACER=tracer) as process:
        process.execute(SET_HANDLER)
        reasons = process.execute(statement).list_reasons()
    assert ["handled signal" in reason for reason in reasons] == [True] * is_volatile


def test_signal_module_shows_the_handler_that_was_set(process):
    source = (
        "result = signal.getsignal(signal.SIGUSR1) is handle is signal.signal(signal.SIGUSR1, signal.SIG_DFL)"
    )
    assert process.execute(SET_HANDLER + source).result
