"""The kernel process."""

from ipykernel.kernelapp import IPKernelApp

from recell.formats.frame_stack import call_with_large_stack
from recell.notebook.jupyter.kernel import RecellKernel

if __name__ == "__main__":
    call_with_large_stack(IPKernelApp.launch_instance, kernel_class=RecellKernel)
