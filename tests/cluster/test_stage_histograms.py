"""Each stage from an ingestion request to a closed epoch has a histogram."""

from harness.client import wait_until

STAGES = {
    "ingest": ["receive", "parse", "accept"],
    "sequencer": ["hold", "seal", "commit", "delivery", "close"],
    "storage": ["apply", "sync"],
}


def test_every_stage_records_an_event(start_cluster) -> None:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema({"nodes": {"Card": {"id": "int"}}})
    client.append_events([{"op": "upsert_node", "label": "Card", "id": 1}])
    for role, stages in STAGES.items():
        for stage in stages:
            name = f"{role}_{stage}_seconds_count"
            wait_until(lambda: sum(client.fetch_metric(name)) > 0, name)
