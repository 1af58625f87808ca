"""A client of one Kafka source, whose topic has the source's name."""

from typing import Iterable

from harness.client import Client, Reply, wait_until
from harness.events import upsert_node


def make_people(ids: Iterable[int]) -> list[dict]:
    return [upsert_node(("Person", person_id)) for person_id in ids]


def wait_until_fresh(client: Client) -> None:
    wait_until(
        lambda: client.post_query("RETURN 1", max_staleness_ms=2000).status == 200, "fresh epoch"
    )


def fetch_person_ids(client: Client) -> list[int]:
    return [row[0] for row in client.fetch_rows("MATCH (p:Person) RETURN p.id ORDER BY p.id")]


class Source:
    def __init__(self, client: Client, name: str, brokers: str):
        self.client, self.name, self.brokers = client, name, brokers
        self.path = f"/v1/sources/{name}"

    def send_definition(self, **fields) -> Reply:
        definition = {"brokers": self.brokers, "topic": self.name, "start": "earliest", **fields}
        return self.client.send_request("PUT", self.path, definition)

    def put_definition(self, **fields) -> int:
        return self.send_definition(**fields).get_success_body()["epoch"]

    def delete_definition(self) -> None:
        self.client.send_request("DELETE", self.path).get_success_body()

    def skip_message(self, partition: int, offset: int) -> None:
        position = {"partition": partition, "offset": offset}
        self.client.send_request("POST", f"{self.path}/skip", position).get_success_body()

    def get_status(self) -> dict:
        return self.client.send_request("GET", self.path).get_success_body()

    def get_quarantine(self, query_string: str = "") -> dict:
        return self.client.send_request(
            "GET", f"{self.path}/quarantine{query_string}"
        ).get_success_body()

    def wait_for_status(self, condition, description: str) -> dict:
        def find_status():
            reply = self.client.send_request("GET", self.path)
            self.last_body = reply.body
            return reply.status == 200 and condition(reply.body) and reply.body

        try:
            return wait_until(find_status, description)
        except AssertionError as error:
            raise AssertionError(f"{error}: {self.last_body}") from None

    def wait_for_state(self, state: str, error_text: str = "") -> dict:
        return self.wait_for_status(
            lambda status: status["state"] == state and error_text in (status["error"] or ""),
            f"state {state} with {error_text!r}",
        )

    def wait_for_offsets(self, offsets: list[int]) -> dict:
        return self.wait_for_status(
            lambda status: [entry["next_offset"] for entry in status["partitions"]] == offsets,
            f"offsets {offsets}",
        )
