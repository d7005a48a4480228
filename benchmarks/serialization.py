"""Time of canonical serialization and function snapshots, beside cloudpickle, which is not canonical."""

import dataclasses
import timeit

import cloudpickle
import numpy
import pandas
import xarray

from benchmarks.harness import check_equal, print_record
from recell.fingerprint.snapshot import load_function, snapshot_function
from recell.fingerprint.values import deserialize, hash_value, serialize, serialize_many

SETTINGS = {"threshold": 30.0, "window": 3}
THRESHOLD = 30.0


@dataclasses.dataclass
class Event:
    station: str
    days: int


def count_hot_days(field):
    return int(numpy.sum(field > THRESHOLD))


def count_by_settings(field):
    return int(numpy.sum(field > SETTINGS["threshold"]))


def measure_microseconds(function, *arguments, item_count=1):
    timer = timeit.Timer(lambda: function(*arguments))
    number = timer.autorange()[0]
    return round(min(timer.repeat(3, number)) / number / item_count * 1e6, 2)


def dump_pickle(value):
    return cloudpickle.dumps(value, buffer_callback=lambda buffer: None)


def main():
    rng = numpy.random.default_rng()
    days = pandas.date_range("2000", periods=365)
    values = {
        "small dict": {"year": 1998, "days": 3, "peak": 31.5},
        "16 KiB array": rng.random(2048),
        "dataclass instance": Event("a", 1),
        "dataset": xarray.Dataset({"t": (("time", "x"), rng.random((365, 100)))}, {"time": days}),
        "40,000 paths": [f"data/{index}.nc" for index in range(40_000)],
        "40,000 dicts": [{"year": index, "days": 3, "peak": 31.5} for index in range(40_000)],
        "40,000 small arrays": [rng.random(8) for _ in range(40_000)],
        "40,000 dataclass instances": [Event("a", index) for index in range(40_000)],
        "frame of 1,000,000 rows": pandas.DataFrame(
            {"a": rng.random(10**6), "b": rng.choice(["x", "y"], 10**6)}
        ),
    }
    for name, value in values.items():
        check_equal(name, hash_value(deserialize(serialize(value).frames)), hash_value(value))
        timings = {
            "recell_us": measure_microseconds(serialize, value),
            "cloudpickle_us": measure_microseconds(dump_pickle, value),
        }
        if isinstance(value, list):
            timings["as_arguments_us_each"] = measure_microseconds(
                serialize_many, value[:2000], item_count=2000
            )
        print_record("serialize", value=name, **timings)
    for function in (count_hot_days, count_by_settings):
        print_record(
            "snapshot",
            function=function.__name__,
            recell_us=measure_microseconds(snapshot_function, function),
            cloudpickle_us=measure_microseconds(dump_pickle, function),
            prepare_call_us=measure_microseconds(
                load_function(snapshot_function(function).payload.frames).prepare_call
            ),
        )


if __name__ == "__main__":
    main()
