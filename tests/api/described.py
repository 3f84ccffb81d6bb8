"""A client that holds every call and every answer against docs/openapi.yaml."""

import json
import ssl
import tomllib
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import yaml
from jsonschema import Draft202012Validator, RefResolver

from local_cluster import SOURCE
from promises.program import PATIENCE_S

DESCRIPTION = yaml.safe_load((SOURCE / "docs/openapi.yaml").read_text())
RESOLVER = RefResolver.from_schema(DESCRIPTION)
OPERATIONS = {
    operation["operationId"]: {"path": path, "method": method.upper(), **operation}
    for path, methods in DESCRIPTION["paths"].items()
    for method, operation in methods.items()
    if method != "parameters"
}
assert len(OPERATIONS) == sum(len(methods.keys() - {"parameters"})
                              for methods in DESCRIPTION["paths"].values()), "an id is used twice"
HOSTS_TAGS = {"host", "hosted"}


def resolve(part: Any) -> Any:
    return RESOLVER.resolve(part["$ref"])[1] if "$ref" in part else part


def validate(value: object, schema: Any) -> None:
    Draft202012Validator(schema, resolver=RESOLVER).validate(value)


class Refusal(Exception):
    def __init__(self, error: Any) -> None:
        super().__init__(error)
        self.error = error


class Client:
    """Calls operations by their ids, with the login's token unless given another."""

    succeeded: set[str] = set()

    def __init__(self, login_file: Path, token: str | None = None) -> None:
        login = tomllib.loads(login_file.read_text())
        self.login_file = login_file
        self.address = login["wallet"]
        self.tls = ssl.create_default_context(cafile=login_file.parent / login["authority"])
        self.headers = {"Authorization": f"Bearer {login['token'] if token is None else token}",
                        "Content-Type": "application/json"}

    def connect(self) -> HTTPSConnection:
        return HTTPSConnection(self.address, context=self.tls, timeout=PATIENCE_S)

    def __call__(self, operation_id: str, body: object = None, **parameters: object) -> Any:
        """The answer's JSON or text, which for a stream is its first event."""
        operation = OPERATIONS[operation_id]
        query = {k: v for k, v in parameters.items() if f"{{{k}}}" not in operation["path"]}
        assert set(query) <= {resolve(p)["name"] for p in operation.get("parameters", [])}
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection = self.connect()
        try:
            connection.request(operation["method"],
                               f"{operation['path'].format(**parameters)}?{urlencode(query)}",
                               data, self.headers)
            response = connection.getresponse()
            kind = response.headers.get_content_type()
            is_stream = kind == "text/event-stream"
            raw = response.readline() + response.readline() if is_stream else response.read()
        finally:
            connection.close()

        answer = json.loads(raw) if kind == "application/json" else (
            raw if kind == "application/octet-stream" else raw.decode())
        responses = operation["responses"]
        described = responses.get(str(response.status)) or responses["default"]
        has_lines = kind == "application/x-ndjson"
        if has_lines:
            answer = [json.loads(line) for line in raw.splitlines()]
        for part in answer if has_lines else [answer]:
            validate(part, resolve(described)["content"][kind]["schema"])
        if response.status >= 400:
            raise Refusal(answer["error"])
        if isinstance(body, dict):
            kinds = resolve(operation["requestBody"])["content"]
            validate(body, kinds["application/json"]["schema"])
        Client.succeeded.add(operation_id)
        return answer

    def refusal(self, operation_id: str, body: object = None, **parameters: object) -> Any:
        """The error that the call gives, or an empty one."""
        try:
            self(operation_id, body, **parameters)
        except Refusal as refusal:
            return refusal.error
        return {"code": None}

    def event_of(self, entry: Any) -> Any:
        """An entry of the history, as the events give it."""
        (before,) = self("showHistory", before=entry["sequence"], limit=1)["entries"]
        return json.loads(self("streamEvents", after=before["sequence"]).split("data:")[1])

    def hire(self, name: str, *roles: str) -> "Client":
        self("addClerk", {"name": name, "roles": list(roles)})
        return Client(self.login_file, self("issueToken", name=name)["token"])
