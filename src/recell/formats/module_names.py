"""Dotted module names."""


def get_package(module_name: object) -> str:
    """Return the top-level package. `module_name` may be a `__module__` attribute that is not a string."""
    return str(module_name).partition(".")[0]
