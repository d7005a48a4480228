"""A static cost model of library functions.

Costs are estimates from function names and block sizes, never measurements: they decide the task
boundaries, which must be equal in every run for results to be reused. A function that is not listed here
is opaque, and its result is always saved. See journal/dask-task-boundaries.md.
"""

import enum
import functools
import math
import types
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from recell.client.dask.graph.array_formulas import list_formula_steps
from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package

# The unit of cost is one pass over one byte, about 0.5 ns.
SAVE_COST_PER_BYTE = 32
FETCH_COST_PER_BYTE = 4
# Leaving a transient value on a worker hashes and writes it, but neither compresses nor replicates it.
KEEP_COST_PER_BYTE = 6
STEP_COST = 20_000
PART_COST = 1_000_000
FILE_OPEN_COST = 6_000_000
# Multiplies the square root of the product of the three matrices' sizes. It assumes 40 GFLOPS in float32.
MATRIX_PRODUCT_COST = 1 / 80
# Less work than this is not worth a task of its own.
MIN_TASK_COST = 100_000_000
# More work than this on independent branches is spread over several tasks.
MAX_SERIAL_COST = 2_000_000_000
# Tasks that slice a block of this size are merged, up to this cost, instead of saving the block.
MIN_MERGED_BLOCK_SIZE = 2**20
MAX_MERGED_COST = 2 * MAX_SERIAL_COST
# A variable is saved if its steps make more than this many passes over their inputs (planning/variables.py).
MIN_VARIABLE_PASS_COUNT = 2
# A value with more than this many times the bytes of its inputs is a poor one to save.
MAX_EXPANSION = 2
# An exact step with this many times fewer bytes than its operands is taken to be a mask.
MASK_RATIO = 4
# The cheap blocks of a variable share tasks of up to this cost.
VARIABLE_TASK_COST = 4 * MIN_TASK_COST
# The broadcast blocks with one operation are saved by about this many tasks.
PEER_TASK_COUNT = 8
# A step with this many operands is a level of a reduction tree. Its operands are saved only once they are
# MIN_REDUCTION_RATIO times smaller than the data behind them, or to stay under MAX_SERIAL_COST.
MIN_TREE_WIDTH = 4
MIN_REDUCTION_RATIO = 16
# A partial result that fetches this many saved bytes or results is a task of its own. With a single input,
# it can run on the worker that caches that.
MIN_ROUTED_SIZE = 2**20
MAX_FETCH_COUNT = 64
# Neighbouring saved blocks of up to this total size are reduced together (planning/tiles.py).
MAX_TILE_SIZE = 32 * 2**20
# The reductions of a larger graph are submitted while the rest of it is translated. Each window of nodes
# waits twice for the slowest store node, so their length doubles.
WINDOW_LENGTH = 8192
MAX_WINDOW_LENGTH = 8 * WINDOW_LENGTH
# The tasks of a subtree with this many saved blocks are repeated for its peers (planning/subtrees.py).
MIN_SUBTREE_LENGTH = 16
# A smaller input of an opaque function is saved, because that is cheaper than reading it twice.
MIN_DIGEST_ONLY_SIZE = FILE_OPEN_COST // SAVE_COST_PER_BYTE
# Smaller values that connect tasks are saved, instead of being transient.
MIN_TRANSIENT_SIZE = 2**17
# A smaller block is always read whole.
MIN_WINDOWED_READ_SIZE = 2**20
# The size assumed for a block or partition whose shape is unknown.
DEFAULT_BLOCK_SIZE = 16 * 2**20
UNKNOWN_SIZE = -1
# The client computes the blocks that it needs itself if each is this cheap, if together they are this large,
# and if it can write them to a file while keeping no more than this in memory.
MAX_LOCAL_COST_PER_BYTE = 12
MIN_LOCAL_SIZE = 16 * 2**20
MAX_LOCAL_PEAK_SIZE = 512 * 2**20


class Kind(enum.IntEnum):
    """What an operation does. An operation that calls several functions has the highest of their kinds."""

    LITERAL = 0
    SLICE = 1
    READ = 2
    EXACT = 3  # The result has the same bytes on every processor.
    INEXACT = 4  # Rounding may depend on the processor.
    PERSISTED = 5  # It returns the value of a Ref.
    OPAQUE = 6  # It may be costly or nondeterministic.
    LOCAL = 7  # It must run in the client process.


class Profile(NamedTuple):
    """`pass_count` multiplies the bytes processed, and `size_factor` the size that Dask declares.

    `is_reader` says that the operation returns a partition of a file, and `has_formula` that it calls a
    user function that is cheap if its operands are blocks (array_formulas.py). The cost of an operation that
    `is_matrix_product` grows faster than its operands. One that `is_comparison` tests the order of two.
    One that `is_sort` orders the rows of a partition, as the last step of `set_index` does.
    """

    kind: Kind
    pass_count: int = 1
    size_factor: float = 1
    is_reader: bool = False
    has_formula: bool = False
    is_matrix_product: bool = False
    is_comparison: bool = False
    is_sort: bool = False


OPAQUE_PROFILE = Profile(Kind.OPAQUE)
_FORMULA_PROFILE = Profile(Kind.INEXACT, 0, has_formula=True)

_FUNCTION_NAMES: dict[Profile, dict[str, str]] = {
    Profile(Kind.LITERAL, 0): {
        "builtins": "bool complex dict float frozenset int list object set slice str tuple",
        "dask": "_identity_cast _pass_extra_kwargs apply constructor identity to_container",
        "toolz": "identity",
    },
    Profile(Kind.SLICE): {"_operator": "getitem", "dask": "_getitem getitem"},
    Profile(Kind.READ): {"dask": "getter getter_inline getter_nofancy"},
    Profile(Kind.EXACT): {
        "_operator": "abs add and_ eq inv invert mul ne neg not_ or_ pos sub truediv xor",
        "dask": """_concatenate2 _enforce_dtype _isin_kernel _numpy_vindex _reshape_blockwise _trim
            _vindex_merge _vindex_slice_and_transpose astype concatenate3 concatenate_arrays concatenate_axes
            concatenate_shaped finalize reify setitem view""",
        "method": "astype copy reshape",
        "numpy": """abs absolute add all any around array asanyarray asarray astype bitwise_and bitwise_or
            bitwise_xor broadcast_to ceil clip concatenate divide equal expand_dims fabs floor full full_like
            imag invert isfinite isinf isnan isnat logical_and
            logical_not logical_or logical_xor maximum minimum moveaxis multiply negative not_equal ones
            ones_like real repeat reshape rint round sign sliding_window_view sqrt square squeeze stack
            subtract swapaxes transpose trunc where zeros zeros_like""",
        "xarray": "_apply_mask _scale_offset_decoding",
    },
    Profile(Kind.EXACT, is_comparison=True): {
        "_operator": "ge gt le lt",
        "numpy": "greater greater_equal less less_equal",
    },
    Profile(Kind.INEXACT): {
        "dask": """_chunk_sum _cumsum_merge _gradient_kernel _nanargmax _nanargmin _nanmax_skip _nanmin_skip
            _sqrt arange arg_agg arg_chunk arg_combine chunk_max chunk_min linspace mean_agg moment_agg
            nanarg_agg nannumel numel safe_sqrt _prefixscan_combine _prefixscan_first""",
        "numpy": """amax amin argmax argmin conjugate cumsum deg2rad degrees fmax fmin max mean min
            nancumsum nanmax nanmin nanprod nansum prod rad2deg radians sum""",
        "flox": """_aggregate _expand_dims _extract_result _finalize_scan _grouped_combine _simple_combine
            _var_combine _zip _zip_index identity reindex_intermediates scan_binary_op var_chunk""",
        "xarray": "_dtype_push _fill_with_last_one nanlast",
    },
    Profile(Kind.INEXACT, size_factor=3): {"dask": "mean_chunk mean_combine moment_chunk moment_combine"},
    Profile(Kind.INEXACT, 4): {
        "_operator": "floordiv mod pow",
        "dask": "_apply_random _apply_random_func",
        "numpy": """arccos arcsin arctan arctan2 cos cosh exp expm1 floor_divide hypot log log10 log1p log2
            nanmean power remainder sin sinh std tan tanh var""",
    },
    Profile(Kind.INEXACT, 16): {"dask": "_block_hist"},
    # xarray's `groupby` and `resample` use flox if it is installed. `_reduce_blockwise` may sort.
    Profile(Kind.INEXACT, 8): {"flox": "chunk_argreduce chunk_reduce chunk_scan grouped_reduce"},
    Profile(Kind.INEXACT, 24): {"flox": "_reduce_blockwise", "numpy": "sort"},
    Profile(Kind.INEXACT, is_matrix_product=True): {"dask": "_matmul _tensordot"},
    Profile(Kind.EXACT, 4, is_reader=True): {"dask": "decode file_to_blocks read_block_from_file"},
    # Dataframe steps count as inexact, so the input of a user function is saved, not parsed twice.
    Profile(Kind.INEXACT, 8, is_reader=True): {
        "dask": "ParquetFunctionWrapper _read_csv",
    },
    Profile(Kind.INEXACT, 0): {
        "dask": """_call_with_list_arg _to_string_dtype apply_and_enforce dtype_info is_object_string_dtype
            is_object_string_index mean_aggregate safe_head""",
        "method": "count head max min sum tail to_frame",
        "pandas": "read_csv",
    },
    Profile(Kind.INEXACT, 2): {
        "dask": """_apply_func_to_column _combined_parts _compute_sum_of_squares _concat _overlap_chunk assign
            concat operation set_partitions_pre values""",
        "method": "abs clip cumsum diff dropna fillna isin isna mask reset_index round shift where",
    },
    Profile(Kind.INEXACT, 2, is_comparison=True): {"method": "query"},
    Profile(Kind.INEXACT, 12): {"dask": "_shuffle_group", "method": "drop_duplicates"},
    Profile(Kind.INEXACT, 12, is_sort=True): {"method": "sort_index sort_values"},
    Profile(Kind.INEXACT, 4, size_factor=1 / 64): {
        "dask": "_groupby_apply_funcs _mean_chunk _var_chunk aggregate chunk combine percentiles_summary",
    },
    Profile(Kind.INEXACT, 64): {"recell": "write_netcdf_file"},
    Profile(Kind.PERSISTED): {"recell": "load_persisted_block"},
    Profile(Kind.LOCAL): {"dask": "load_chunk load_store_chunk"},
}
_PROFILES = {
    (package, name): profile
    for profile, packages in _FUNCTION_NAMES.items()
    for package, names in packages.items()
    for name in names.split()
}
_NUMPY_FUNCTION_TYPES = {
    ("numpy", "ufunc"),
    ("numpy", "_ArrayFunctionDispatcher"),
    ("dask", "_BroadcastTrick"),
}
_ARRAY_SOURCE_PACKAGES = frozenset({"h5netcdf", "h5py", "netCDF4", "numpy", "xarray", "zarr"})


def get_defining_package(value: Any) -> str:
    """Return the top-level package that defines the function or class `value`."""
    return get_package(getattr(value, "__module__", None) or "")


def is_library_array(value: Any) -> bool:
    """Return whether indexing `value` only reads data."""
    return get_defining_package(type(value)) in _ARRAY_SOURCE_PACKAGES and getattr(value, "ndim", 0) != 0


def is_numpy_scalar(value: Any) -> bool:
    """A dtype counts too."""
    return get_defining_package(type(value)) == "numpy" and getattr(value, "ndim", None) == 0


def iterate_function_names(values: Iterable[Any]) -> Iterator[tuple[str, str]]:
    """Yield (package, name) for each callable in `values`, looking inside partials and compositions."""
    callables: Iterable[Any] = filter(callable, values)
    for value in callables:
        package, type_name = get_defining_package(type(value)), type(value).__name__
        if type(value) is functools.partial or (package in ("toolz", "cytoolz") and type_name == "curry"):
            for argument in (value.func, *value.args, *value.keywords.values()):
                yield from iterate_function_names(argument if type(argument) is tuple else [argument])
                yield from _iterate_held_user_functions(argument)
        elif package in ("toolz", "cytoolz") and type_name == "Compose":
            yield from iterate_function_names([value.first, *value.funcs])
        elif (package, type_name) == ("dask", "methodcaller"):
            yield "method", value.method
        elif (package, type_name) in _NUMPY_FUNCTION_TYPES:
            yield "numpy", value.__name__
        elif (package, type_name) == ("dask", "ParquetFunctionWrapper"):
            yield package, type_name
        elif type(value) is types.MethodType and isinstance(value.__self__, type):
            yield get_defining_package(value.__self__), value.__name__
        elif isinstance(value, type) and get_defining_package(value) == "numpy":
            continue  # A scalar type given as a dtype.
        elif isinstance(value, types.FunctionType | types.BuiltinFunctionType | type):
            yield get_defining_package(value), value.__name__
        else:
            yield "", getattr(value, "__name__", type_name)


def _iterate_held_user_functions(holder: object) -> Iterator[tuple[str, str]]:
    """Yield the user's functions in the attributes of `holder`, which a library may call, as flox does."""
    if callable(holder) or isinstance(holder, types.ModuleType):
        return
    for value in list(getattr(holder, "__dict__", {}).values()):
        for item in value if type(value) is tuple else [value]:
            function = item.func if type(item) is functools.partial else item
            if type(function) is types.FunctionType and is_user_module(function.__module__):
                yield get_defining_package(function), function.__name__


def estimate_profile(constants: Sequence[Any]) -> Profile:
    """Return the profile of an operation that may call every callable in `constants`."""
    profiles = []
    callables: Iterable[Any] = filter(callable, constants)
    for value in callables:
        is_user_function = type(value) is types.FunctionType and is_user_module(value.__module__)
        steps = list_formula_steps(value) if is_user_function else None
        if steps is not None and all(callable(item) or is_numpy_scalar(item) for item in constants):
            profiles += [
                _FORMULA_PROFILE,
                *(_PROFILES.get(("numpy", name), OPAQUE_PROFILE) for name in steps),
            ]
        else:
            profiles += [_PROFILES.get(name, OPAQUE_PROFILE) for name in iterate_function_names([value])]
    if len(profiles) == 1:
        return profiles[0]
    return Profile(
        max((profile.kind for profile in profiles), default=Kind.LITERAL),
        sum(profile.pass_count for profile in profiles),
        math.prod({profile.size_factor for profile in profiles}),
        any(profile.is_reader for profile in profiles),
        any(profile.has_formula for profile in profiles),
        any(profile.is_matrix_product for profile in profiles),
        any(profile.is_comparison for profile in profiles),
        any(profile.is_sort for profile in profiles),
    )


def estimate_einsum_profile(subscripts: str) -> Profile:
    """A weighted sum, in which one operand has every index, is cheap. A matrix product is not."""
    operands = [set(indices) for indices in subscripts.partition("->")[0].split(",")]
    return Profile(Kind.INEXACT, 4) if set().union(*operands) in operands else OPAQUE_PROFILE


def has_only_library_code(constants: Iterable[Any]) -> bool:
    """Return whether each callable in `constants` is a function or class of an installed package."""
    return all(package and not is_user_module(package) for package, _ in iterate_function_names(constants))


def is_opaque_function(value: Any) -> bool:
    """Return whether `value` calls any code but the listed library functions."""
    return not all(map(_PROFILES.__contains__, iterate_function_names([value])))
