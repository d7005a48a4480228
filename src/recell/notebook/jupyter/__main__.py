"""The kernel process."""

from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.frame_stack import call_with_large_stack


def main() -> None:
    with pause_cyclic_gc(freezes_objects=True):
        from ipykernel.kernelapp import IPKernelApp

        from recell.notebook.jupyter.kernel import RecellKernel
    IPKernelApp.launch_instance(kernel_class=RecellKernel)


if __name__ == "__main__":
    call_with_large_stack(main)
