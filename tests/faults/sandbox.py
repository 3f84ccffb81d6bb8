"""Namespaces in which any user may make networks and disks, and which no process outlives."""

import os
import subprocess
import sys

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child",
           "--mount-proc"]


def enter() -> None:
    """Runs this program again, inside."""
    if os.getpid() == 1:
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        return
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        sys.exit("The fault harness cannot run: this system does not allow user namespaces.")
    os.execvp(UNSHARE[0], UNSHARE + sys.orig_argv)
