"""The store holds a secret that a cell copied from the environment into a library's dictionary.

Promise: SEC-3. No notebook variable holds the secret, and docs/security.md#secrets does not list this source.
Trigger: `portal.config["token"] = os.environ["PORTAL_TOKEN"]`. The control assigns `portal.token`.
Cause: the changed dictionary is saved by value, with a preview, under the name that `get_holder_key` gives it.
"""

from harness import IS_CONTROL, Run, install_library, run_scenario

SECRET = "qzjxkvwp73914628"
TARGET = "portal.token" if IS_CONTROL else "portal.config['token']"


def get_results(site):
    install_library("portal", "config, token = {}, None")(site)
    site.require_run(Run(["import os, portal", f"{TARGET} = os.environ['PORTAL_TOKEN']"], {"PORTAL_TOKEN": SECRET}))
    print(site.require_command("recell", "export", "analysis", site.root / "bundle"))
    paths = [path for name in ("recell", "bundle") for path in (site.root / name).rglob("*") if path.is_file()]
    return [], [str(path.relative_to(site.root)) for path in paths if SECRET.encode() in path.read_bytes()]


run_scenario(get_results)
