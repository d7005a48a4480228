"""The kernel process."""

from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.frame_stack import call_with_large_stack
from recell.libraries.thread_spinning import limit_thread_spinning


def main() -> None:
    limit_thread_spinning()
    with pause_cyclic_gc(freezes_objects=True):
        from ipykernel.kernelapp import IPKernelApp

        from recell.notebook.jupyter.kernel import RecellKernel
    IPKernelApp.launch_instance(kernel_class=RecellKernel)


if __name__ == "__main__":
    call_with_large_stack(main)
