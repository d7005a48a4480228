"""The kernel process."""

from ipykernel.kernelapp import IPKernelApp

from recell.notebook.jupyter.kernel import RecellKernel

if __name__ == "__main__":
    IPKernelApp.launch_instance(kernel_class=RecellKernel)
