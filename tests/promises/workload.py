"""Concurrent users whose work overlaps, and the final reading of everything that they were promised.

A topic is one family of tasks. All users move through the topics at the same rate, so they race on the
newest and revisit older ones. Notebooks of odd topics are deleted again, so that GC has work to do.
"""

import collections
import contextlib
import dataclasses
import functools
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from tests.promises.file_user import EDIT_MODES, INPUT_MODES, SHARING_MODES, FileUser
from tests.promises.history import History, read_events
from tests.promises.inspection import inspect_directory
from tests.promises.operations import find_commits, group_operations, is_topic_reclaimed
from tests.promises.tasks import FIRST_LONG_TOPIC, VARIANTS
from tests.promises.user import OPERATION_TIMEOUT, Result, User, format_cells, is_running_after
from tests.support.cluster import run_recell
from tests.support.preloading import find_cell_processes

MAIN_SITE, PARTNER_SITE = "main", "partner"
EXPORT_ATTEMPTS = 3
# Enough attempts to outlast the session of a killed client, which holds back GC for about 65 s.
PROBE_ATTEMPTS, PROBE_RETRY_DELAY = 10, 10


@dataclasses.dataclass
class Workload:
    """`cluster_directories` has, by site, a directory with `users/<name>.toml` and `cluster.toml`.

    `gc --keep-unused 0s` runs for the first `reclaim_duration` seconds. Later results must all survive.
    Midway through that period, one notebook run is paused for `long_pause` seconds.
    `attach_probability` is the share of imports that use `--attach`. Above 0, it requires that the partner's
    store nodes can read `work_directory`. Users of files need `work_directory/shared` on every machine.
    Successive cycles take their `--mode` from `gc_modes` in turn. With a `cluster_file`, every user has that
    credential. Without a partner site, bundles are exported but not imported.
    """

    cluster_directories: dict[str, Path]
    work_directory: Path
    history: History
    reclaim_duration: float = 0
    topic_interval: float = 1
    long_pause: float = 0
    attach_probability: float = 0
    seed: int = 0
    gc_modes: Sequence[str] = ("automatic",)
    fsck_probability: float = 0.1
    first_topic: int = 0
    cluster_file: Path | None = None
    stop_event: threading.Event = dataclasses.field(default_factory=threading.Event)
    revisions: list[tuple[str, str]] = dataclasses.field(default_factory=list)
    gc_lock: threading.Lock = dataclasses.field(default_factory=threading.Lock)
    start_time: float = dataclasses.field(default_factory=time.monotonic)
    cycle_numbers: Iterator[int] = dataclasses.field(default_factory=itertools.count)
    has_zero_min_retention: bool = False

    @property
    def elapsed_time(self) -> float:
        return time.monotonic() - self.start_time

    @property
    def keep_unused(self) -> str:
        return "0s" if self.elapsed_time < self.reclaim_duration else "14d"

    def create_user(self, name: str, site: str = MAIN_SITE) -> User:
        """Return a user with a new directory and an empty client cache."""
        file_name = "cluster.toml" if name == "admin" else f"users/{name}.toml"
        directory = self.work_directory / f"{name}-{os.urandom(4).hex()}"
        cluster_file = self.cluster_file or self.cluster_directories[site] / file_name
        return User(name, site, cluster_file, directory, Path(f"{directory}-home"), self.history)

    def create_file_user(self, name: str) -> FileUser:
        """Return a user whose new directory the workers can see."""
        user, shared_directory = self.create_user(name), (self.work_directory / "shared").resolve()
        user = dataclasses.replace(user, directory=shared_directory / user.directory.name)
        return FileUser(user, shared_directory, random.Random(f"{self.seed}/{name}/files"))

    def run_users(
        self,
        names: Sequence[str],
        maintenance_interval: float,
        file_user_names: Sequence[str] = (),
        nested_user_names: Sequence[str] = (),
        array_user_names: Sequence[str] = (),
    ) -> None:
        """Run until `stop_event` is set. Each site gets a GC or fsck about every `maintenance_interval`."""
        functions = [RandomUser(self, name).run_operations for name in names]
        functions += [RandomFileUser(self, name).run_operations for name in file_user_names]
        functions += [RandomNestedUser(self, name).run_operations for name in nested_user_names]
        functions += [RandomArrayUser(self, name).run_operations for name in array_user_names]
        functions += [
            functools.partial(self._run_maintenance, site, maintenance_interval)
            for site in self.cluster_directories
        ]
        run_in_threads(functions, len(functions))

    def run_long_maps(self, interval: float, first_topic: int = FIRST_LONG_TOPIC) -> None:
        """Until `stop_event` is set, compute a long topic, read it again and wait `interval` seconds."""
        for topic in itertools.count(first_topic + 1000 * self.seed):
            for _ in range(2):
                self.create_user("admin").compute_topic(topic, [])
            if self.stop_event.wait(interval):
                return

    def verify_history(self, thread_count: int) -> None:
        """Read every result and remaining checkpoint in this machine's history again."""
        operations = group_operations(read_events(self.history.path)).values()
        self.history.append("verification")
        readers = {site: self.create_user("admin", site) for site in self.cluster_directories}
        variants_by_topic, shuffles = collections.defaultdict(set), set()
        for operation in operations:
            if operation.reads and "is_shuffle" in operation.invocation.fields:
                shuffles.add((operation["topic"], *operation["variants"]))
            elif operation.reads and "topic" in operation.invocation.fields:
                variants_by_topic[operation["topic"]].update(operation["variants"])
        functions = [reader.check_store for reader in readers.values()]
        functions += [reader.list_notebooks for reader in readers.values()]
        functions += [
            functools.partial(readers[site].load_checkpoint, name, commit.checkpoint)
            for (site, name), commits in find_commits(operations).items()
            for commit in commits
            if commit.checkpoint and not commit.removal
        ]
        functions += [
            functools.partial(readers[MAIN_SITE].compute_topic, topic, sorted(variants))
            for topic, variants in variants_by_topic.items()
        ]
        functions += [
            functools.partial(self.create_user("admin").run_shuffle, f"admin/{os.urandom(4).hex()}", *item)
            for item in sorted(shuffles)
        ]
        run_in_threads(functions, thread_count)
        for directory in {operation.invocation.fields.get("output_directory") for operation in operations} - {
            None
        }:
            inspect_directory(self.history, Path(directory))
        self.history.append("verified")

    def wait_for_running_operations(self) -> None:
        """Return once the operations that are running on this machine have ended or timed out."""

        def list_running_ids() -> set[str]:
            events = list(read_events(self.history.path))
            start = max((index for index, event in enumerate(events) if event["kind"] == "boot"), default=0)
            return {name for name, item in group_operations(events[start:]).items() if not item.completion}

        running_ids, deadline = list_running_ids(), time.monotonic() + OPERATION_TIMEOUT
        while running_ids and time.monotonic() < deadline:
            time.sleep(0.5)
            running_ids &= list_running_ids()

    def probe_reclamation(
        self,
        before_deletion: Callable[[], object],
        attempt_count: int = PROBE_ATTEMPTS,
        retry_delay: float = PROBE_RETRY_DELAY,
    ) -> None:
        """Save a private topic, delete it, collect beside a newer session, and compute the topic again.

        `before_deletion` returns when the store nodes have recovered. An attempt that reads a deleted value
        is repeated, because another fault or an older session may have protected it.
        """
        admin, topics = self.create_user("admin"), []
        for attempt in range(attempt_count):
            time.sleep(retry_delay if attempt else 0)
            topics.append(topic := create_private_topic())
            run = admin.run_nested_notebook(name := f"admin/probe{topic}", topic, 0)
            admin.collect_garbage("14d")  # Later sessions have a higher epoch than the run.
            before_deletion()
            self.wait_for_running_operations()
            admin.delete_notebook(name)
            admin.hold_session(lambda: admin.collect_garbage("0s"))
            admin.compute_topic(topic, [0])
            if run and is_topic_reclaimed(group_operations(read_events(self.history.path)).values(), topic):
                break
        self.history.append("reclamation-probe", topics=topics)

    def collect_unless_busy(self, user: User) -> Result | None:
        """GC waits for every recovery, so only one user at a time calls it and the rest keep working."""
        if self.keep_unused != "0s" or not self.gc_lock.acquire(blocking=False):
            return None
        try:
            if not (self.has_zero_min_retention or self._remove_min_retention()):
                return None
            report = user.collect_garbage("0s", self._choose_gc_mode())
            assert not report or report["keep_unused"] == 0
            return report
        finally:
            self.gc_lock.release()

    def _remove_min_retention(self) -> bool:
        """Let users' cycles reclaim what administrators' do. Return False if a fault prevented that."""
        cluster_file = self.cluster_file or self.cluster_directories[MAIN_SITE] / "cluster.toml"
        arguments = ("limits", "--min-retention", "0s", "--cluster", cluster_file)
        self.has_zero_min_retention = run_recell(*arguments, check=False).returncode == 0
        return self.has_zero_min_retention

    def _choose_gc_mode(self) -> str:
        return self.gc_modes[next(self.cycle_numbers) % len(self.gc_modes)]

    def _run_maintenance(self, site: str, interval: float) -> None:
        admin, rng = self.create_user("admin", site), random.Random(self.seed)
        while not self.stop_event.wait(rng.uniform(0, 2 * interval)):
            if rng.random() < self.fsck_probability:
                admin.check_store()
                admin.list_notebooks()
            else:
                admin.collect_garbage(self.keep_unused, self._choose_gc_mode())


class RandomUser:
    def __init__(self, workload: Workload, name: str) -> None:
        self._workload = workload
        self._user = workload.create_user(name)
        self._random = random.Random(f"{workload.seed}/{name}")
        self._attach_random = random.Random(f"{workload.seed}/{name}/attach")
        self._temporary_names: list[str] = []

    @functools.cached_property
    def _partner(self) -> User:
        return self._workload.create_user(self._user.name, PARTNER_SITE)

    def list_steps(self) -> list[Callable[[], None]]:
        steps = [self._share_notebook, *[self._read_checkpoint] * 2]
        return steps + [self._compute_topic, self._edit_notebook] * 4

    def run_operations(self) -> None:
        steps = self.list_steps()
        while True:
            for step in self._random.sample(steps, len(steps)):
                if self._workload.stop_event.is_set():
                    return
                step()
                if self._temporary_names and self._random.random() < 0.5:
                    self._user.delete_notebook(self._temporary_names.pop(0))

    def _choose_topic(self) -> int:
        newest = int(self._workload.elapsed_time / self._workload.topic_interval)
        age = 0 if self._random.random() < 0.4 else int(self._random.expovariate(1 / 20))
        return self._workload.first_topic + newest - age % (newest + 1)

    def _create_name(self) -> str:
        return f"{self._user.name}/{os.urandom(4).hex()}"

    def _compute_topic(self) -> None:
        self._user.compute_topic(self._choose_topic(), [self._random.choice(VARIANTS)], self._disturb_client)

    def _edit_notebook(self) -> None:
        name, topic = self._create_name(), self._choose_topic()
        for variant in self._random.sample(VARIANTS, self._random.randint(1, 2)):
            if run := self._user.run_notebook(name, topic, variant, self._disturb_run):
                self._workload.revisions.append((name, run["checkpoint"]))
        if topic % 2:
            self._temporary_names.append(name)
        elif self._random.random() < 0.3:
            self._user.prune_notebook(name)

    def _read_checkpoint(self) -> None:
        if revisions := self._workload.revisions[-self._random.choice([10, 1000]) :]:
            self._user.load_checkpoint(*self._random.choice(revisions))

    def _share_notebook(self) -> None:
        """Export a notebook while it is deleted and collected, and use the bundle at the partner site."""
        user, name = self._user, self._create_name()
        if not (run := user.run_notebook(name, self._choose_topic() | 1, self._random.choice(VARIANTS))):
            return
        user.show_checkpoint(name, run["checkpoint"])
        bundle = self._workload.work_directory / f"bundle-{os.urandom(4).hex()}"

        def delete_during_export(process: subprocess.Popen) -> None:
            pause_exporter(process, bundle)
            is_deleted = user.delete_notebook(name) is not None
            if self._workload.collect_unless_busy(user) and is_deleted and process.poll() is None:
                user.history.append("fault", fault="delete and collect during export")
            process.send_signal(self._random.choice([signal.SIGCONT, signal.SIGKILL]))

        for attempt in range(EXPORT_ATTEMPTS):
            interfere = None if attempt else delete_during_export
            if export := user.export_bundle(name, run["checkpoint"], bundle, interfere):
                if PARTNER_SITE not in self._workload.cluster_directories:
                    break
                self._use_bundle(name, export)
                return
        shutil.rmtree(bundle, ignore_errors=True)

    def _use_bundle(self, name: str, export: Result) -> None:
        partner, checkpoint = self._partner, export["checkpoint"]
        output_directory = Path(f"{export['location']}-notebook")
        should_attach = self._attach_random.random() < self._workload.attach_probability
        is_imported = partner.import_bundle(name, export, output_directory, should_attach) is not None
        if not should_attach:
            shutil.rmtree(export["location"])
        if is_imported:
            partner.show_checkpoint(name, checkpoint)
            partner.load_checkpoint(name, checkpoint)
            partner.run_notebook_file(name, output_directory / "analysis.ipynb", checkpoint=checkpoint)
        if should_attach and partner.wait_for_imports() is not None:
            shutil.rmtree(export["location"])

    def _disturb_run(self, process: subprocess.Popen) -> None:
        workload = self._workload
        if workload.long_pause and workload.elapsed_time > workload.reclaim_duration / 2:
            if is_running_after(process, self._random.uniform(0.5, 1.5)) and workload.long_pause:
                duration, workload.long_pause = workload.long_pause, 0
                self._pause_client(process, "pause client past its session timeout", duration)
        else:
            self._disturb_client(process)

    def _disturb_client(self, process: subprocess.Popen) -> None:
        if self._random.random() < 0.1 and is_running_after(process, self._random.uniform(0.2, 2)):
            if self._random.random() < 0.5:
                self._pause_client(process, "pause client", self._random.uniform(0, 3))
            elif self._workload.keep_unused != "0s":
                # A killed client's session holds back GC until it expires, which would hide GC defects.
                self._user.history.append("fault", fault="kill client")
                process.kill()

    def _pause_client(self, process: subprocess.Popen, fault: str, duration: float) -> None:
        self._user.history.append("fault", fault=fault, user=self._user.name)
        process.send_signal(signal.SIGSTOP)
        cell_processes = list_cell_processes(process)
        for number, delay in ((signal.SIGSTOP, duration), (signal.SIGCONT, 0)):
            for cell_process in cell_processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    cell_process.send_signal(number)
            time.sleep(delay)
        process.send_signal(signal.SIGCONT)


class RandomFileUser(RandomUser):
    """Uses files, Dask and the Jupyter kernel."""

    def __init__(self, workload: Workload, name: str) -> None:
        super().__init__(workload, name)
        self._files, self._rival = workload.create_file_user(name), workload.create_file_user(name)

    def list_steps(self) -> list[Callable[[], None]]:
        steps = [self._write_outputs, self._write_outputs, self._race_on_path, self._use_kernel]
        for mode in INPUT_MODES:
            steps += [
                functools.partial(step, mode) for step in (self._change_inputs, self._change_kernel_inputs)
            ]
        return steps + [functools.partial(self._edit_after_inputs, mode) for mode in EDIT_MODES]

    def _create_temporary_name(self) -> str:
        self._temporary_names.append(self._create_name())
        return self._temporary_names[-1]

    def _write_outputs(self) -> None:
        # Fewer topics bound the stored bytes, and make users replay each other's files.
        name, topic = self._create_temporary_name(), self._choose_topic() // 4
        for variant in self._random.sample(VARIANTS, 2):
            self._files.write_outputs(name, topic, variant, self._disturb_client)

    def _race_on_path(self) -> None:
        """Race two runs, which users of other machines may join, and then repeat each of them."""
        file_name, mode = str(int(self._workload.elapsed_time / 2)), self._random.choice(list(SHARING_MODES))
        runs = [
            functools.partial(files.use_shared_path, self._create_temporary_name(), file_name, mode, text)
            for files, text in ((self._files, "first"), (self._rival, "other"))
        ]
        run_in_threads(runs, 2)
        run_in_threads(self._random.sample(runs, 2), 1)

    def _use_kernel(self) -> None:
        topic, variant = self._choose_topic(), self._random.choice(VARIANTS)
        cells = format_cells(topic, variant)
        self._user.run_kernel(self._create_temporary_name(), cells, [], topic=topic, variants=[variant])

    def _change_inputs(self, mode: str) -> None:
        name = self._create_name()
        first_run = self._files.read_inputs(name, mode, self._random.choice(VARIANTS))
        self._files.rewrite_inputs()
        self._files.read_inputs(name, mode, self._random.choice(VARIANTS))
        if first_run:
            self._files.user.load_checkpoint(name, first_run["checkpoint"])
        if self._random.random() < 0.5:
            self._temporary_names.append(name)

    def _edit_after_inputs(self, mode: str) -> None:
        self._files.edit_notebook(self._create_temporary_name(), mode)

    def _change_kernel_inputs(self, mode: str) -> None:
        self._files.read_inputs_in_kernel(self._create_temporary_name(), mode, rewrite_count=2)


class RandomArrayUser(RandomFileUser):
    """Races on shuffles of transient values, and has libraries preloaded for runs and restarted kernels."""

    def list_steps(self) -> list[Callable[[], None]]:
        edit = functools.partial(self._edit_after_inputs, "preloaded")
        return [*[self._run_shuffles] * 4, self._read_checkpoint, edit, self._restart_kernel]

    def _run_shuffles(self) -> None:
        # Fewer topics bound the stored bytes, and make users race on the same transient values.
        name, topic = self._create_name(), self._choose_topic() // 8
        for variant in self._random.sample(VARIANTS, 2):
            if run := self._files.user.run_shuffle(name, topic, variant, self._disturb_run):
                self._workload.revisions.append((name, run["checkpoint"]))
        if topic % 2:
            self._temporary_names.append(name)

    def _restart_kernel(self) -> None:
        self._files.read_inputs_in_kernel(self._create_temporary_name(), "preloaded", 2, should_restart=True)


class RandomNestedUser(RandomUser):
    """Reaches the tasks of the shared topics through nested tasks, and invalidates private topics."""

    def list_steps(self) -> list[Callable[[], None]]:
        return [self._compute_topic, self._read_checkpoint, *[self._run_nested, self._invalidate_samples] * 2]

    def _run_nested(self) -> None:
        name, topic, variant = self._create_name(), self._choose_topic(), self._random.choice(VARIANTS)
        if run := self._user.run_nested_notebook(name, topic, variant, self._disturb_run):
            self._workload.revisions.append((name, run["checkpoint"]))
        if topic % 2:
            self._temporary_names.append(name)

    def _invalidate_samples(self) -> None:
        user, name, topic = self._user, self._create_name(), create_private_topic()
        run_notebook = self._random.choice([user.run_notebook, user.run_nested_notebook])
        if not (run := run_notebook(name, topic, 0)):
            return
        # A failed `invalidate` may have discarded only some of the tasks.
        if user.invalidate_samples(name, run) is not None:
            readers = [lambda: run_notebook(name, topic, 0), lambda: user.compute_topic(topic, [0])]
            run_in_threads(self._random.sample(readers, 2), 1)
        self._workload.collect_unless_busy(user)
        user.load_checkpoint(name, run["checkpoint"])


def create_private_topic() -> int:
    """Return a topic that no other user computes. Shared topics are not negative."""
    return -1 - int.from_bytes(os.urandom(6))


def list_cell_processes(process: subprocess.Popen) -> list[psutil.Process]:
    """Return the cluster's client, if `process` is the controller of a `recell run`."""
    return find_cell_processes(process.pid) if "run" in process.args else []


def pause_exporter(process: subprocess.Popen, bundle: Path) -> None:
    """Pause `process` once it has begun to write `bundle`, which it does after pinning the checkpoint."""
    while not bundle.exists() and is_running_after(process, 0.002):
        pass
    process.send_signal(signal.SIGSTOP)


def run_in_threads(functions: Iterable[Callable[[], object]], thread_count: int) -> None:
    with ThreadPoolExecutor(thread_count) as executor:
        for future in [executor.submit(function) for function in functions]:
            future.result()
