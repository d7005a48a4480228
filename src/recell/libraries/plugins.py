"""The functions with which the core selects the plugin for a call. Each returns an object of that plugin."""

PLUGIN_SELECTORS = (
    ("fsspec.registry", "get_filesystem_class"),
    ("pandas.plotting._core", "_get_plot_backend"),
    ("xarray.backends.plugins", "get_backend"),
)
