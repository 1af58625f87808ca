"""Random events and random queries, compared with the model at each reply's positions."""

import time

import pytest

from harness.model import SCHEMA, EventGenerator, Graph, parse_timestamp
from harness.random_queries import draw_pattern_query, list_dump_queries

REQUEST_COUNT = 120


@pytest.mark.parametrize("partition_count", [1, 5])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_answers_equal_model(start_cluster, partition_count, seed):
    cluster = start_cluster(partitions=partition_count, storage_nodes=max(3, partition_count))
    clients = [cluster.create_client(0), cluster.create_client(1)]
    clients[0].put_schema(SCHEMA)
    generator = EventGenerator(seed)
    rng = generator.random
    events = {"left": [], "right": []}
    # After each acknowledgement: its epoch, the positions and the graph.
    snapshots = [(0, {}, Graph())]
    nonempty_count = 0

    for _ in range(REQUEST_COUNT):
        stream = rng.choice(list(events))
        now_ms = int(time.time() * 1000)
        new_events = [generator.draw_event(now_ms) for _ in range(rng.randint(1, 25))]
        replay_start = max(0, len(events[stream]) - rng.choice([0, 0, 3, 40]))
        events[stream] += new_events
        reply = rng.choice(clients).post_events(
            stream, events[stream][replay_start:], replay_start + 1
        )
        epoch = reply.get_success_body()["epoch"]
        assert reply.body["acknowledged_seq"] == len(events[stream])

        graph = snapshots[-1][2].copy_at(fetch_apply_time(clients[0], epoch, stream))
        for event in new_events:
            graph.apply_event(event)
        snapshots.append((epoch, {**snapshots[-1][1], stream: len(events[stream])}, graph))

        queries = [draw_pattern_query(generator) for _ in range(8)]
        for query in [*queries, rng.choice(list_dump_queries(generator))]:
            read_epoch, positions, graph = rng.choice([snapshots[-1], *snapshots[1:][-5:]])
            option = "min_epoch" if read_epoch == epoch else "at_epoch"
            result = rng.choice(clients).post_query(
                query.text, query.params, include_positions=True, **{option: read_epoch}
            )
            body = result.get_success_body()
            assert body["positions"] == positions
            query.check_rows(body["rows"], graph.copy_at(parse_timestamp(body["epoch_time"])))
            nonempty_count += any(any(row) for row in body["rows"])

    assert nonempty_count > REQUEST_COUNT * 3


def fetch_apply_time(client, acknowledged_epoch: int, stream: str) -> int:
    """Returns the time of the first epoch with the same position as `acknowledged_epoch`."""

    def fetch_label(epoch: int) -> dict:
        reply = client.post_query("RETURN 1", at_epoch=epoch, include_positions=True)
        return reply.get_success_body()

    label = fetch_label(acknowledged_epoch)
    while True:
        previous = fetch_label(label["epoch"] - 1)
        if previous["positions"].get(stream) != label["positions"][stream]:
            return parse_timestamp(label["epoch_time"])
        label = previous
