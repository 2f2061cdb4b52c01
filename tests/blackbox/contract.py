"""docs/openapi.yaml as a judge of every request that the tests send and every answer that they get."""

import re

import jsonschema
import yaml
from product import REPOSITORY

FILE = REPOSITORY / "docs" / "openapi.yaml"


def closed(node):
    """The file leaves room for later fields. Here, a field that it does not describe is a failure."""
    if isinstance(node, list):
        return [closed(each) for each in node]
    if not isinstance(node, dict):
        return node
    return {key: closed(value) for key, value in node.items()} | (
        {"additionalProperties": False} if "properties" in node else {}
    )


SPEC = closed(yaml.safe_load(FILE.read_text()))
OPERATIONS = {
    (method.upper(), path): operation
    for path, item in SPEC["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}


def validate(value, schema):
    jsonschema.Draft202012Validator(schema | {"components": SPEC["components"]}).validate(value)


def check(method, target, sent, answer):
    """Returns the operation that it was."""
    path, _, query = target.partition("?")
    found = [key for key in OPERATIONS if key[0] == method and re.fullmatch(re.sub(r"{\w+}", "[^/]+", key[1]), path)]
    operation = OPERATIONS[found[0]] if found else {"responses": {}}
    response = operation["responses"].get(str(answer.status))
    assert response or answer.status >= 300, f"{method} {path} is not documented to answer {answer.status}"
    content = (response or SPEC["components"]["responses"]["Error"])["content"][answer.headers["content-type"]]
    if "schema" in content:
        validate(answer.json, content["schema"])
    if answer.status < 300:
        assert set(re.findall(r"(\w+)=", query)) <= {each["name"] for each in operation.get("parameters", [])}
        if isinstance(sent, dict):
            validate(sent, operation["requestBody"]["content"]["application/json"]["schema"])
    return found[0] if found else None


def check_event(kind, data):
    validate(data, OPERATIONS["GET", "/api/v1/events"]["x-events"][kind])
