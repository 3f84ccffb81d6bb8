"""The routes that only a host has, held against docs/openapi.yaml."""

import json
import os
import unittest
from typing import Any
from unittest import mock

from described import HOSTS_TAGS, OPERATIONS, Client
from host_case import PASSWORD, HostCase
from local_cluster import eventually
from local_host import call, order, stranger_at

OURS = {name: each for name, each in OPERATIONS.items() if HOSTS_TAGS & {*each.get("tags", [])}}


class RoutesTest(HostCase):
    def ask(self, client: Client, name: str, body: Any = None, **parameters: object) -> Any:
        """First the call is refused with a name or a method that its route does not know."""
        method, path = OURS[name]["method"], OURS[name]["path"].format(**parameters)
        answers = [call(client, method, f"{path}?colour=red", body)]
        if not isinstance(body, bytes):
            answers.append(call(client, method, path, (body or {}) | {"colour": "red"}))
        for status, answer in answers:
            self.assertEqual((status, "colour" in str(answer)), (400, True), name)
        self.assertEqual(call(client, "PUT", path)[0], 405, name)
        self.asked.add(name)
        return client(name, body, **parameters)

    def test_every_described_operation_answers_as_described_and_ignores_nothing(self) -> None:
        self.asked: set[str] = set()
        self.operator = Client(self.host.folder / "operator.toml")
        self.ask(self.operator, "trustDisk")
        self.join()
        self.look_after_a_member()
        self.assertEqual(self.asked, set(OURS))

    def test_a_command_calls_the_login_that_it_is_given_and_not_the_environments(self) -> None:
        with mock.patch.dict(os.environ, PLEDGER_LOGIN=str(self.bank.login_file)):
            self.assertIn("label", self.host.operate("members"))

    def join(self) -> None:
        ask, operator, firm = self.ask, self.operator, stranger_at(self.host, "loom")
        loom, _ = ask(operator, "inviteFirms", b"Name\nLoom\nMill", valid_s=600)["invitations"]
        link = {"link": loom["link"].partition("#join=")[2]}
        ask(firm, "showHosted")
        self.assertEqual(ask(firm, "showInvitation", link)["name"], "Loom")
        clerk = ask(firm, "acceptInvitation", link | {"password": PASSWORD})["clerk"]
        call(firm, "POST", "/v1/session", {"name": clerk, "password": PASSWORD})
        sheet = {"sheet": ask(firm, "showRecoverySheet")["seed"]}
        ask(firm, "proveRecoverySheet", sheet)
        fingerprint = ask(firm, "showJoining")["fingerprint"]
        ask(operator, "confirmFirm", {"fingerprint": fingerprint}, label="loom")
        stages = {each["label"]: each["stage"] for each in ask(operator, "listHosted")["members"]}
        self.assertEqual((stages["loom"], stages["mill"]), ("confirmed", "invited"))
        ask(operator, "revokeInvitation", label="mill")

        proposal = self.host.home / "proposal.json"
        proposal.write_text(json.dumps(ask(operator, "draftAdmission")["proposal"]))
        self.govern("post", proposal)
        eventually(lambda: "vote" in firm("showJoining"), "the vote")
        ask(stranger_at(self.host, "loom"), "recoverPassword", sheet | {"new_password": PASSWORD})

    def look_after_a_member(self) -> None:
        def act(name: str, body: object = None) -> Any:
            return self.ask(self.operator, name, body, label="press")

        def client_of(login: dict[str, str]) -> Client:
            client = Client(self.operator.login_file, login["token"])
            client.address = login["wallet"]
            return client
        seed = self.host.seed_of_founder(next(self.unused)).read_text()
        first = client_of(act("addHosted", {"seed": seed, "only_token": True}))
        eventually(lambda: first.refusal("showBalances")["code"] is None, "it to catch up")
        first.hire("ana", "approve")
        first("setPolicy", {"approval_above": "1"})
        self.assertEqual(first("enterRequest", order("HELD", "5"))["status"], "awaiting_approval")
        act("endHostedApprovals")
        second = client_of(act("resetHostedAdmin"))
        self.assertEqual(first.refusal("showSession")["code"], "not_signed_in")
        act("restartHosted")
        eventually(lambda: second.refusal("showBalances")["code"] is None, "it to open")
        self.commit(second, "FREE", "5")
        act("restoreHosted")
        act("removeHosted")
        self.assertEqual(second.refusal("showSession")["code"], "not_found")


if __name__ == "__main__":
    unittest.main()
