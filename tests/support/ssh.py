"""OpenSSH with private keys and no listening socket: each connection starts its own sshd on a pipe."""

import shlex
import shutil
import subprocess
from pathlib import Path


def configure_ssh(directory: Path) -> str:
    """Return an ssh command for which every host is this machine. Hosts go to `directory`/known_hosts."""
    for key_name in ("host_key", "user_key"):
        subprocess.run(
            ["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / key_name], check=True
        )
    (directory / "sshd_config").write_text(f"""
HostKey {directory}/host_key
AuthorizedKeysFile {directory}/user_key.pub
AuthenticationMethods publickey
StrictModes no
""")
    (directory / "ssh_config").write_text(f"""
ProxyCommand {shutil.which("sshd")} -i -e -f {directory}/sshd_config -o LogLevel=ERROR
IdentityFile {directory}/user_key
IdentitiesOnly yes
UserKnownHostsFile {directory}/known_hosts
StrictHostKeyChecking accept-new
BatchMode yes
""")
    return shlex.join(["ssh", "-F", str(directory / "ssh_config")])
