"""Usage: score_checkout.py http://HOST:PORT[,...] CHECKOUT_ID CARD DEVICE

Records that CARD uses DEVICE and scores the checkout, in one request. The features are those of
the query set "checkout", and read one epoch that includes the new edge:

    epochgraph schema examples/quickstart/schema.json
    epochgraph query-set put checkout examples/quickstart/checkout.json

Set MIN_EPOCH to the epoch of the previous score, so that this one is never older.
EPOCHGRAPH_TOKEN and EPOCHGRAPH_CA_FILE apply as on the command line.
"""

import json
import os
import sys
import time

from http_json import RequestError, send_request

MIN_ATTEMPT_COUNT = 3
# Above "timeout_ms", and far below the 30 s for which a "request_time" is accepted.
ATTEMPT_TIMEOUT_S = 2


def make_request(checkout_id: str, card: str, device: str, min_epoch: int) -> dict:
    now_ms = time.time_ns() // 1_000_000
    usage = {
        "op": "upsert_edge",
        "type": "USED",
        "from": {"label": "Card", "id": card},
        "to": {"label": "Device", "id": device},
        "props": {"first_at": now_ms, "last_at": now_ms},
    }
    return {
        "query_set": "checkout",
        "params": {"card": card, "device": device},
        "events": [usage],
        "request_id": checkout_id,
        "request_time": now_ms,
        "timeout_ms": 1000,
        "max_staleness_ms": 2000,
        "min_epoch": min_epoch,
    }


def send_with_retries(urls: list[str], body: str, attempt: int = 0) -> dict:
    """A retry sends the same body, so its events are applied once, whichever gateway gets it."""
    try:
        return send_request(f"{urls[attempt % len(urls)]}/v1/queries", body, ATTEMPT_TIMEOUT_S)
    except RequestError as error:
        if not error.is_retryable or attempt + 1 == max(MIN_ATTEMPT_COUNT, len(urls)):
            raise
        return send_with_retries(urls, body, attempt + 1)


def decide_checkout(reply: dict) -> dict:
    """A feature that has failed or timed out is never "no fraud"."""
    results = reply["results"]
    features = {result["name"]: result["rows"][0][0] for result in results if "rows" in result}
    failed_names = [result["name"] for result in results if "error" in result]
    if features.get("shared_flagged_device") or features.get("cards_on_device", 0) > 20:
        decision = "decline"
    else:
        decision = "review" if failed_names else "approve"
    return {"decision": decision, "failed_features": failed_names, "epoch": reply["epoch"]}


if __name__ == "__main__":
    url_list, checkout_id, card, device = sys.argv[1:]
    request = make_request(checkout_id, card, device, int(os.environ.get("MIN_EPOCH", 0)))
    try:
        reply = send_with_retries(url_list.split(","), json.dumps(request))
    except RequestError as error:
        print(json.dumps({"decision": "review", "cause": str(error)}))
        sys.exit(1)
    print(json.dumps(decide_checkout(reply)))
