"""`recell dashboard`: serve the read-only dashboard and Prometheus metrics."""

import asyncio
import os
import re
import secrets

import click
import uvloop
from tornado.httpserver import HTTPServer
from tornado.netutil import bind_sockets

from recell.cli.options import cluster_option
from recell.cluster.config import ClusterConfig
from recell.cluster.embedded import resolve_cluster
from recell.cluster.store_client import StoreClient
from recell.formats.errors import InvalidInputError
from recell.server.dashboard.application import TOKEN_PARAMETER, create_application

_HOST = "127.0.0.1"
_MAX_REQUEST_BODY_BYTES = 4096


@click.command()
@cluster_option
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="Default: any free port.")
def command(port: int) -> None:
    """Serve the dashboard and Prometheus metrics on localhost.

    Requests need the printed token, which is random unless RECELL_DASHBOARD_TOKEN sets it.
    """
    token = os.environ.get("RECELL_DASHBOARD_TOKEN") or secrets.token_urlsafe(24)
    if not re.fullmatch(r"[A-Za-z0-9_-]{16,}", token):
        raise InvalidInputError("RECELL_DASHBOARD_TOKEN must have at least 16 letters, digits, '-' or '_'")
    uvloop.run(_serve_dashboard(resolve_cluster(), port, token))


async def _serve_dashboard(config: ClusterConfig, port: int, token: str) -> None:
    try:
        sockets = bind_sockets(port, _HOST)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on port {port}: {error.strerror}") from None
    port = sockets[0].getsockname()[1]
    application = create_application(await StoreClient.connect(config), token)
    HTTPServer(application, max_body_size=_MAX_REQUEST_BODY_BYTES).add_sockets(sockets)
    click.echo(f"http://{_HOST}:{port}/?{TOKEN_PARAMETER}={token}")
    if prefix := os.environ.get("JUPYTERHUB_SERVICE_PREFIX"):
        click.echo(f"Through jupyter-server-proxy: {prefix}proxy/{port}/?{TOKEN_PARAMETER}={token}")
    await asyncio.Event().wait()
