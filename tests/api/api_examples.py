"""Makes the calls that the examples of docs/openapi.yaml show, and checks their replies."""

import json
import re
from datetime import UTC, date, datetime
from typing import Any

from described import DESCRIPTION, OPERATIONS, Client, Refusal, resolve
from local_cluster import LocalCluster
from promises.crew import wait_until
from promises.program import PATIENCE_S
from recipes import ID, Reader

EXAMPLES = DESCRIPTION["components"]["examples"]
DATE = r"\d{4}-\d\d-\d\d"
# The day on which the examples' calls were made.
THEIR_DAY = date.fromisoformat(re.findall(rf"({DATE})T", json.dumps(EXAMPLES))[0])


def cut_down(reply: Any, shown: Any) -> Any:
    """An example need not have every field, so a new one does not outdate it."""
    if isinstance(reply, dict) and isinstance(shown, dict):
        return {name: cut_down(reply[name], shown[name]) for name in reply if name in shown}
    if isinstance(reply, list) and isinstance(shown, list) and len(reply) == len(shown):
        return list(map(cut_down, reply, shown))
    return reply


def comparable(reply: Any) -> str:
    """Without what depends on the ledger's other traffic, or on whether the call was sent again."""
    text = json.dumps(reply, indent=1, sort_keys=True)
    text = re.sub(r'"(position|sequence|event_id|next_\w+|repeat)": [^,\n]+', r"\1", text)
    return re.sub(rf"{ID}|{DATE}T[\d:.]+Z", "", text)


def named_under(part: Any) -> set[str]:
    return {example["$ref"].rpartition("/")[2] for kind in resolve(part)["content"].values()
            for example in kind.get("examples", {}).values()}


class ExampleCaller(Reader):
    def __init__(self, cluster: LocalCluster, pair: int) -> None:
        super().__init__(cluster, pair)
        self.clients = {name: Client(cluster.login_file(ours)) for name, ours in self.names.items()}
        self.days_on = datetime.now(UTC).date() - THEIR_DAY

    def as_of_today(self, value: Any) -> Any:
        return json.loads(re.sub(DATE, lambda day: str(date.fromisoformat(day[0]) + self.days_on),
                                 self.ours(json.dumps(value))))

    def call(self, call: Any) -> Any:
        body = EXAMPLES[call["body"]]["value"] if "body" in call else None
        try:
            reply = self.clients[call["by"]](call["operation"], self.as_of_today(body),
                                             **self.as_of_today(call.get("parameters", {})))
        except Refusal as refusal:
            return {"error": refusal.error}
        if call["operation"] == "issueToken":
            self.clients[call["parameters"]["name"]] = Client(
                self.clients[call["by"]].login_file, reply["token"])
        return reply

    def check(self, name: str) -> None:
        call, shown = EXAMPLES[name]["x-call"], EXAMPLES[name]["value"]
        operation = OPERATIONS[call["operation"]]
        assert any(name in named_under(one) for one in operation["responses"].values()), name
        assert "body" not in call or call["body"] in named_under(operation["requestBody"]), name
        expected = comparable(self.as_of_today(shown))
        reply: Any = None

        def is_settled() -> bool:
            """A read may come too early, and any call may be told to come again."""
            nonlocal reply
            reply = self.call(call)
            if operation["method"] == "GET":
                return comparable(cut_down(reply, shown)) == expected
            return bool(reply.get("error", {}).get("code") != "catching_up")

        wait_until(is_settled, PATIENCE_S)
        part = cut_down(reply, shown)
        assert comparable(part) == expected, f"the example {name} is now {json.dumps(reply)}"
        found = (re.findall(ID, json.dumps(one, sort_keys=True)) for one in (shown, part))
        self.ids |= dict(zip(*found, strict=True))

    def check_all(self) -> None:
        calls = {name: one["x-call"] for name, one in EXAMPLES.items() if "x-call" in one}
        assert EXAMPLES.keys() - calls.keys() == {c["body"] for c in calls.values() if "body" in c}
        for name in calls:
            self.check(name)
