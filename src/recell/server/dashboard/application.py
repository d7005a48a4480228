"""The read-only dashboard. Pages have no scripts, escape all text and use only relative URLs."""

import asyncio
import hmac
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from prometheus_client import CONTENT_TYPE_LATEST
from rich.filesize import decimal as format_size
from tornado import web

from recell.cluster.catalog_client import CatalogClient
from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.execution.profiling.client import fetch_profile, fetch_runs
from recell.execution.profiling.messages import ProfiledRun
from recell.execution.running_work import fetch_running_cells, fetch_running_tasks
from recell.formats.digest import compute_short_id
from recell.formats.errors import RecellError
from recell.notebook.report import format_core_time, format_duration
from recell.notebook.reporting import profile_tables
from recell.notebook.reporting.profile_summary import summarize_profile
from recell.server.cluster_status import STATUS_TIMEOUT, fetch_cluster_status
from recell.server.dashboard.cell_graph import load_cell_graph
from recell.server.metrics import render_metrics

TOKEN_PARAMETER = "recell_token"  # JupyterHub interprets a parameter named "token" itself.
_MAX_WORKER_COUNT = 32
_MAX_PROFILE_COUNT = 20
_QUERY_TIMEOUT = 3 * STATUS_TIMEOUT


def create_application(store: StoreClient, token: str) -> web.Application:
    store.retry_timeout = 1.0
    handlers = {
        "/": _OverviewHandler,
        "/notebook": _NotebookHandler,
        "/profile": _ProfileHandler,
        "/metrics": _MetricsHandler,
    }
    return web.Application(
        [(path, handler, {"store": store, "token": token}) for path, handler in handlers.items()],
        template_path=str(Path(__file__).with_name("templates")),
        log_function=lambda handler: None,  # An access log would contain the token.
    )


class _AuthenticatedHandler(web.RequestHandler):
    def initialize(self, store: StoreClient, token: str) -> None:
        self.store = store
        self._token = token

    def set_default_headers(self) -> None:
        self.set_header(
            "Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'self'"
        )
        self.set_header("X-Content-Type-Options", "nosniff")
        self.set_header("Referrer-Policy", "no-referrer")
        self.set_header("Cache-Control", "no-store")

    def get_template_namespace(self) -> dict[str, Any]:
        formatters = {
            "format_size": format_size,
            "format_duration": format_duration,
            "format_core_time": format_core_time,
        }
        return super().get_template_namespace() | formatters

    def prepare(self) -> None:
        # Cookies ignore ports, so each dashboard on a host needs its own cookie name.
        cookie_name = f"recell-{compute_short_id(self._token)}"
        bearer_token = self.request.headers.get("Authorization", "").removeprefix("Bearer ")
        if self._is_valid(self.get_query_argument(TOKEN_PARAMETER, "")):
            # With no Path attribute, the browser limits the cookie to the proxy's URL prefix.
            self.set_cookie(cookie_name, self._token, path="", httponly=True, samesite="Lax")
            arguments = {
                name: values
                for name, values in self.request.query_arguments.items()
                if name != TOKEN_PARAMETER
            }
            self.redirect(f".{self.request.path}?{urlencode(arguments, doseq=True)}".removesuffix("?"))
        elif not self._is_valid(self.get_cookie(cookie_name) or "") and not self._is_valid(bearer_token):
            self.set_status(403)
            self.render("page.html", errors=["Open the URL that `recell dashboard` printed, with its token."])

    def _is_valid(self, token: str) -> bool:
        return hmac.compare_digest(token.encode(), self._token.encode())


async def _fetch_latest_runs(store: StoreClient) -> list[ProfiledRun]:
    """Return the last profiled run of each name that has had one recently."""
    runs = {run.name: run for run in reversed(await fetch_runs(store))}
    return sorted(runs.values(), key=lambda run: -run.start_time)[:_MAX_PROFILE_COUNT]


class _OverviewHandler(_AuthenticatedHandler):
    async def get(self) -> None:
        """Each section is shown if its query succeeds, because the page matters most during an outage."""
        queries = {
            "nodes": fetch_cluster_status(self.store.config, self.store.pool),
            "placement": self.store.fetch_placement(),
            "cells": fetch_running_cells(self.store),
            "queue": fetch_running_tasks(self.store),
            "profiles": _fetch_latest_runs(self.store),
            "notebooks": CatalogClient(self.store).list_notebooks(),
        }
        sections: dict[str, Any] = dict.fromkeys(queries)
        errors = []

        async def load_section(name: str) -> None:
            try:
                sections[name] = await asyncio.wait_for(queries[name], _QUERY_TIMEOUT)
            except (RecellError, TimeoutError) as error:
                errors.append(f"Cannot load the {name}: {str(error) or 'timeout'}")

        await asyncio.gather(*map(load_section, queries))
        await self.render("overview.html", errors=errors, config=self.store.config, **sections)


class _NotebookHandler(_AuthenticatedHandler):
    async def get(self) -> None:
        name = self.get_query_argument("name", "", strip=False)
        try:
            async with asyncio.timeout(_QUERY_TIMEOUT):
                runs = await CatalogClient(self.store).get_log(name)
                run = next(
                    (run for run in runs if self.get_query_argument("run", None) in (None, run.run_id)), None
                )
                cells = await load_cell_graph(ContentClient(self.store), run) if run else []
                running_cells = [
                    cell for cell in await fetch_running_cells(self.store) if cell.notebook == name
                ]
        except (RecellError, TimeoutError) as error:
            self.set_status(503)
            await self.render("page.html", errors=[f"Cannot load {name}: {str(error) or 'timeout'}"])
            return
        if run is None:
            self.set_status(404)
            await self.render("page.html", errors=[f"There is no such run of a notebook named {name}."])
        else:
            await self.render(
                "notebook.html", errors=[], run=run, runs=runs, cells=cells, running_cells=running_cells
            )


class _ProfileHandler(_AuthenticatedHandler):
    async def get(self) -> None:
        name, run_id = self.get_query_argument("name", "", strip=False), self.get_query_argument("run", None)
        try:
            async with asyncio.timeout(_QUERY_TIMEOUT):
                runs = await fetch_runs(self.store, name) if name else []
                run = next((run for run in runs if run_id in (None, run.run_id)), None)
                profile = await fetch_profile(self.store, run) if run else None
                cells = await fetch_running_cells(self.store)
        except (RecellError, TimeoutError) as error:
            self.set_status(503)
            await self.render("page.html", errors=[f"Cannot load {name}: {str(error) or 'timeout'}"])
            return
        if profile is None:
            self.set_status(404)
            await self.render(
                "page.html", errors=[f"No such run of {name} has executed a task in the last 30 days."]
            )
            return
        summary = summarize_profile(profile)
        await self.render(
            "profile.html",
            errors=[],
            summary=summary,
            runs=runs,
            tables=profile_tables.list_tables(summary),
            is_running=run is runs[0] and any(cell.notebook == name for cell in cells),
            max_worker_count=_MAX_WORKER_COUNT,
            describe_run=profile_tables.describe_run,
            describe_last_worker=profile_tables.describe_last_worker,
            format_cell=profile_tables.format_cell,
            format_time=profile_tables.format_time,
        )


class _MetricsHandler(_AuthenticatedHandler):
    async def get(self) -> None:
        self.set_header("Content-Type", CONTENT_TYPE_LATEST)
        self.write(render_metrics(await fetch_cluster_status(self.store.config, self.store.pool)))
