"""A host on a file system that cannot swap two folders in one step, such as NFS."""

import subprocess
import unittest

from bug_case import main, staged
from host_bugs_test import add_member, await_backups
from local_host import LocalHost
from stage import Stage


def folders_of(host: LocalHost) -> list[str]:
    return sorted(each.name.partition("-2")[0] for each in (host.folder / "data/members").iterdir())


def start_where_swaps_give(error: str, host: LocalHost) -> None:
    host.close()
    host.start("strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null",
               "--trace=renameat2", f"--inject=renameat2:error={error}",
               "--env=ASAN_OPTIONS=detect_leaks=0")  # That check cannot run under a tracer.


class Bugs(unittest.TestCase):
    @staged("--wallets=1")
    def test_NET_6_a_restore_needs_no_swap_and_a_failed_one_leaves_no_seed(
            self, stage: Stage) -> None:
        if subprocess.run(["strace", "true"], capture_output=True).returncode != 0:
            self.skipTest("this machine lets no process trace another")
        host = stage.start_with_host(backup_interval_ms=1000)
        add_member(host)
        await_backups(host)
        start_where_swaps_give("EIO", host)
        host.operate("restore", "firm-1", exits=1)
        self.assertEqual(folders_of(host), ["firm-1"])
        start_where_swaps_give("EINVAL", host)
        self.assertIn("newest whole backup", host.operate("restore", "firm-1"))
        self.assertEqual(folders_of(host), ["firm-1", "firm-1.until"])

    @staged("--wallets=1")
    def test_NET_6_a_start_finishes_a_restore_that_ended_between_its_renames(
            self, stage: Stage) -> None:
        host = stage.start_with_host()
        firm = add_member(host)
        host.close()
        (host.folder / "data/members/firm-1").rename(host.folder / "data/members/firm-1.next")
        host.start()
        self.assertEqual(firm("showSession")["name"], "admin")
        self.assertEqual(folders_of(host), ["firm-1"])


if __name__ == "__main__":
    main()
