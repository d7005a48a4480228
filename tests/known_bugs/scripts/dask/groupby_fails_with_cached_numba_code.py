"""`groupby("time.month").mean()` of a chunked array fails with NumbaNotImplementedError.

Trigger: flox and numbagg are installed, so xarray's groupby runs a numba gufunc. One task process compiles it.
A later task process of the same worker loads that compilation and fails. The control disables flox.

Cause: `tracing/hooks/numba_cache.py:load_or_compile` calls `CompileResult._rebuild` without
`target_context.refresh()`, which numba's own cache calls first. In a process that has compiled nothing, the
context has no implementations, and `build_gufunc_wrapper` raises. The step is not opaque, so it is not retried
in the kernel.

Extra packages: flox, numbagg, numba.
"""

from harness import run_case


def run_scenario(project, is_control):
    project.environment["RECELL_WORKERS"] = "2"
    project.write_inputs(
        """
        import flox, numbagg
        values = np.arange(90 * 96 * 128.0).reshape(90, 96, 128) % 50
        times = pd.date_range('2000-01-01', periods=90)
        xr.Dataset(dict(t=(('time', 'y', 'x'), values)), dict(time=times)).to_netcdf('data.nc')
        """
    )
    cells = [
        "xr.set_options(use_flox=False);" if is_control else "pass",
        "data = xr.open_dataset('data.nc', chunks=dict(time=7)).t",
        *(
            f"print('RESULT', round(float((data + {offset}).groupby('time.month').mean().compute().sum())))"
            for offset in range(1, 7)
        ),
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
