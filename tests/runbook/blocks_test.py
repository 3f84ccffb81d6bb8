"""What the manual's blocks do in an operator's own shell, which goes on after a failure."""

import re
import socket
import subprocess
import tempfile
import unittest
from contextlib import ExitStack
from pathlib import Path
from select import select
from socketserver import BaseRequestHandler, UDPServer
from threading import Thread

from local_cluster import eventually, pledger, reserve_address
from machine import Machine


def steps_of(block: str) -> list[str]:
    without_documents = re.sub(r"(?ms)(<<END[^\n]*\n).*?^END\n", r"\1", block)
    return without_documents.replace("\\\n", "").splitlines()


class BlocksTest(unittest.TestCase):
    def test_a_block_stops_at_the_first_step_that_fails(self) -> None:
        for place, block in Machine.blocks.items():
            for step in steps_of(block)[:-1]:
                self.assertTrue(step.endswith("&&"), f"{place}: {step}")

    def test_a_block_does_nothing_with_an_empty_variable(self) -> None:
        """A lone call of the program may leave that to it, since it refuses an empty argument."""
        for place, block in Machine.blocks.items():
            first, *rest = steps_of(block)
            if not rest and first.startswith("pledger "):
                block = re.sub(r'(?<= )"\$[A-Z_]+"(?=\s)', "", block)
            for name in set(re.findall(r"\$\{?([A-Z_]+)", block)) - {"PWD"}:
                self.assertIn(f"${{{name}:?}}", first, place)


class NameServer(UDPServer):
    """Gives one address for every name."""
    address = "127.0.0.2"


class Answer(BaseRequestHandler):
    server: NameServer

    def handle(self) -> None:
        query, sender = self.request
        question = query[12:query.index(0, 12) + 5]
        record = bytes.fromhex("c00c 0001 0001 00000001 0004")
        sender.sendto(query[:2] + bytes.fromhex("8180 0001 0001 0000 0000") + question + record
                      + socket.inet_aton(self.server.address), self.client_address)


class ProxyTest(unittest.TestCase):
    def test_it_follows_a_name_to_a_new_machine(self) -> None:
        cleanup = self.enterContext(ExitStack())
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        names = cleanup.enter_context(NameServer(("127.0.0.1", 0), Answer))
        Thread(target=names.serve_forever).start()
        cleanup.callback(names.shutdown)
        old = cleanup.enter_context(socket.create_server((names.address, 0)))
        port = old.getsockname()[1]
        new = cleanup.enter_context(socket.create_server(("127.0.0.3", port)))

        proxy = Machine(folder, folder / "safe", FRONT=reserve_address(cleanup),
                        MEMBERS=f"member.localhost:{port}")
        pledger("certificate", "authority", folder / "key.pem", "--name=wallet", "--public",
                proxy.home / "authority.pem")
        block = Machine.blocks["One address in front of the three", 0]
        proxy.run("haproxy() { :; }\n" + block.replace(
            "parse-resolv-conf", f"nameserver own 127.0.0.1:{names.server_address[1]}"))
        haproxy = cleanup.enter_context(subprocess.Popen(["haproxy", "-f", "haproxy.cfg"],
                                                         cwd=proxy.home, stderr=subprocess.DEVNULL))
        cleanup.callback(haproxy.kill)

        eventually(lambda: select([old], [], [], 0)[0], "a check of the old machine")
        names.address = "127.0.0.3"
        eventually(lambda: select([new], [], [], 0)[0], "a check of the new machine")


if __name__ == "__main__":
    unittest.main()
