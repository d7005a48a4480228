"""The task of `benchmarks.task_overload`, in a module that its spawned clients and the workers can import."""


def create_result(index, salt):
    return (b"%d %r" % (index, salt)).ljust(1200)
