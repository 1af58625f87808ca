"""Usage: score_checkout.py http://HOST:PORT CARD [STREAM SEQ]

Scores a card with two queries that read one epoch. With STREAM and SEQ, the score includes that
event, such as the payment that was just sent. Set MIN_EPOCH to the epoch of the previous score, so
that this one is never older, whichever gateway answers.
"""

import json
import os
import sys

from http_json import RequestError, send_request

SHARED_DEVICE = """
RETURN EXISTS { MATCH (:Card {id: $card})-[:USED]->(:Device)<-[:USED]-(a:Account)
                WHERE a.flagged_at > datetime() - duration('PT1H') }"""
CARDS_ON_SAME_DEVICES = """
MATCH (:Card {id: $card})-[:USED]->(:Device)<-[:USED]-(other:Card) RETURN count(DISTINCT other)"""


def score_card(url: str, card: str, min_positions: dict[str, int], min_epoch: int) -> dict:
    queries = [SHARED_DEVICE, CARDS_ON_SAME_DEVICES]
    request = {
        "queries": [{"query": query, "params": {"card": card}} for query in queries],
        "timeout_ms": 1000,
        "max_staleness_ms": 2000,
        "min_positions": min_positions,
        "min_epoch": min_epoch,
    }
    reply = send_request(f"{url}/v1/queries", json.dumps(request))
    for result in reply["results"]:
        if "error" in result:
            raise RequestError(result["error"]["message"], result["error"]["retryable"])
    is_shared, card_count = (result["rows"][0][0] for result in reply["results"])
    decision = "decline" if is_shared or card_count > 20 else "approve"
    return {"decision": decision, "epoch": reply["epoch"], "age_ms": reply["age_ms"]}


if __name__ == "__main__":
    positions = {sys.argv[3]: int(sys.argv[4])} if len(sys.argv) > 3 else {}
    min_epoch = int(os.environ.get("MIN_EPOCH", 0))
    try:
        print(json.dumps(score_card(sys.argv[1], sys.argv[2], positions, min_epoch)))
    except RequestError as error:
        # An error is never "no fraud".
        print(json.dumps({"decision": "review", "cause": str(error)}))
        sys.exit(1)
