"""Each query in Cypher, and in SQL over the tables of reference.py."""

import random

from history.payments.workload import INITIAL_DEGREES, SMALL_MERCHANTS

HUB = "MATCH (:Merchant {id: $merchant})<-[p:PAID]-(c:Card)"
CARD = "MATCH (:Card {id: $card})-[p:PAID]->(m:Merchant)"
LIVE = "(p.at IS NULL OR p.at > :now - :ttl)"
FROM_HUB = f"FROM paid p WHERE merchant = :merchant AND {LIVE}"
FROM_CARD = f"FROM paid p WHERE card = :card AND {LIVE}"
FROM_HUB_CARDS = FROM_HUB.replace("paid p", "paid p LEFT JOIN cards c ON c.id = p.card")
DEVIATION = "get_deviation(count(amount), sum(amount), sum(amount * amount))"
WINDOWS_MS = {"PT20S": 20_000, "PT10M": 600_000, "PT1H": 3_600_000, "P1D": 86_400_000}

# Name: the Cypher after HUB and a window, the selected columns, and the SQL after the window.
WINDOW_QUERIES = {
    "totals": (
        "AND p.at <= datetime() RETURN count(*), sum(p.amount), "
        "sum(CASE WHEN p.declined THEN 1 ELSE 0 END)",
        "count(*), ifnull(sum(amount), 0), ifnull(sum(declined), 0)",
        "AND at <= :now",
    ),
    "settled": (
        "AND p.status = 'settled' RETURN count(*), avg(p.amount / 100.0), stDev(p.amount)",
        f"count(*), avg(amount / 100.0), {DEVIATION}",
        "AND status = 'settled'",
    ),
    "ratio": (
        "AND p.id <> $payment "
        "RETURN count(*), avg(CASE WHEN p.declined AND p.amount < 200 THEN 1.0 ELSE 0.0 END)",
        "count(*), avg(CASE WHEN declined AND amount < 200 THEN 1.0 ELSE 0.0 END)",
        "AND id <> :payment",
    ),
    "extremes": (
        "AND NOT p.declined "
        "RETURN count(*), min(p.score), max(p.score), max(p.amount), min(p.at).epochMillis",
        "count(*), min(score), max(score), max(amount), min(at)",
        "AND NOT declined",
    ),
    "notes": (
        "AND p.note < 40 RETURN count(*), sum(p.note), sum(p.retries)",
        "count(*), ifnull(sum(note), 0), ifnull(sum(retries), 0)",
        "AND note < 40",
    ),
    "fees": (
        "RETURN count(*), sum(CASE WHEN p.status = 'pending' THEN p.fee ELSE 0 END), "
        "max(CASE WHEN p.amount > 9000 THEN p.fee * 1.5 END), min(p.fee * 2.5)",
        "count(*), total(CASE WHEN status = 'pending' THEN fee END), "
        "max(CASE WHEN amount > 9000 THEN fee * 1.5 END), min(fee * 2.5)",
        "",
    ),
    "cards": ("RETURN count(DISTINCT c)", "count(DISTINCT card)", ""),
    "declined_cards": (
        "AND p.declined AND p.id <> $payment RETURN count(DISTINCT c)",
        "count(DISTINCT card)",
        "AND declined AND id <> :payment",
    ),
    "amounts": ("RETURN count(DISTINCT p.amount)", "count(DISTINCT amount)", ""),
    "statuses": (
        "RETURN p.status, count(*), sum(p.score)",
        "status, count(*), total(score)",
        "GROUP BY status",
    ),
}
QUERIES = {
    f"{name} {duration}": (
        f"{HUB} WHERE p.at > datetime() - duration('{duration}') {cypher}",
        f"SELECT {columns} {FROM_HUB} AND at > :now - {length_ms} {sql}",
    )
    for name, (cypher, columns, sql) in WINDOW_QUERIES.items()
    for duration, length_ms in WINDOWS_MS.items()
}
QUERIES |= {
    "all": (
        f"{HUB} RETURN count(*), sum(p.amount), sum(p.retries)",
        f"SELECT count(*), ifnull(sum(amount), 0), ifnull(sum(retries), 0) {FROM_HUB}",
    ),
    "range": (
        f"{HUB} WHERE p.at >= datetime({{epochMillis: $first}}) "
        "AND p.at < datetime({epochMillis: $last}) AND p.amount % 3 <> 0 "
        "RETURN count(*), sum(p.amount), max(p.score)",
        f"SELECT count(*), ifnull(sum(amount), 0), max(score) {FROM_HUB} "
        "AND at >= :first AND at < :last AND amount % 3 <> 0",
    ),
    "newest": (
        f"{HUB} WHERE p.at IS NOT NULL RETURN p.id, c.id, p.amount "
        "ORDER BY p.at DESC, p.id, c.id LIMIT 5",
        f"SELECT id, card, amount {FROM_HUB} AND at IS NOT NULL ORDER BY at DESC, id, card LIMIT 5",
    ),
    "largest": (
        f"{HUB} WHERE p.score IS NOT NULL RETURN p.id, p.score ORDER BY p.score DESC LIMIT 3",
        f"SELECT id, score {FROM_HUB} AND score IS NOT NULL ORDER BY score DESC LIMIT 3",
    ),
    "risky_cards": (
        f"{HUB} WHERE p.at > datetime() - duration('PT10M') AND c.risk > 6 "
        "RETURN count(*), count(DISTINCT c), sum(c.risk)",
        f"SELECT count(*), count(DISTINCT card), ifnull(sum(risk), 0) {FROM_HUB_CARDS} "
        "AND at > :now - 600000 AND risk > 6",
    ),
    "volume": (
        "MATCH (m:Merchant {id: $merchant}) RETURN sum(m.volume)",
        "SELECT ifnull(sum(volume), 0) FROM merchants WHERE id = :merchant",
    ),
    "card_history": (
        f"{CARD} WHERE p.id <> $payment "
        "RETURN count(*), avg(p.amount), stDev(p.amount), count(DISTINCT m)",
        f"SELECT count(*), avg(amount), {DEVIATION}, count(DISTINCT merchant) {FROM_CARD} "
        "AND id <> :payment",
    ),
    "pair_from_card": (
        "MATCH (:Card {id: $card})-[p:PAID]->(:Merchant {id: $merchant}) "
        "RETURN count(*), min(p.at).epochMillis",
        f"SELECT count(*), min(at) {FROM_CARD} AND +merchant = :merchant",
    ),
    "payment_from_hub": (
        f"{HUB} WHERE p.id IN [$payment] AND c.id + '' = $card RETURN p.amount, p.status",
        f"SELECT amount, status {FROM_CARD} AND +merchant = :merchant AND id = :payment",
    ),
    "fellow_cards": (
        "MATCH (:Card {id: $card})-[:PAID {id: $payment}]->(:Merchant)<-[p:PAID]-(c:Card) "
        "WHERE p.at > datetime() - duration('PT1H') RETURN count(DISTINCT c)",
        "SELECT count(DISTINCT card) FROM paid "
        f"WHERE merchant = (SELECT merchant {FROM_CARD} AND id = :payment) "
        "AND at > :now - 3600000 AND NOT (card = :card AND id = :payment)",
    ),
    "by_risk": (
        "MATCH (c:Card) WHERE c.risk = 7 RETURN count(c), min(c.id)",
        "SELECT count(*), min(id) FROM cards WHERE risk = 7",
    ),
    "by_risk_list": (
        "MATCH (c:Card) WHERE c.risk >= 1 AND c.risk IN [0, 2, 9] RETURN count(c), min(c.id)",
        "SELECT count(*), min(id) FROM cards WHERE risk IN (2, 9)",
    ),
    "subqueries": (
        f"CALL {{ {HUB} WHERE p.at > datetime() - duration('PT1H') RETURN sum(p.amount) AS x }} "
        f"CALL {{ {CARD} RETURN count(*) AS y }} RETURN x, y",
        f"SELECT (SELECT ifnull(sum(amount), 0) {FROM_HUB} AND at > :now - 3600000), "
        f"(SELECT count(*) {FROM_CARD})",
    ),
}
QUERIES |= {
    f"ties {condition} {order}": (
        f"{HUB} WHERE {condition} RETURN p.id, c.id, p.fee ORDER BY {order}, c.id LIMIT 40",
        f"SELECT id, card, fee {FROM_HUB} AND {condition} ORDER BY {order}, card LIMIT 40",
    )
    for condition in ("p.fee >= 3", "p.fee > 3 AND p.fee < 20", "p.fee <= 25 AND p.amount > 5000")
    for order in ("p.fee, p.id", "p.fee DESC, p.id", "p.fee DESC, p.id DESC")
}
TEMPLATES = list(QUERIES)

# These read the whole graph, from each end of its edges.
CHECKSUMS = (
    "RETURN m.id, count(*), sum(p.amount * size(c.id)), sum(p.at.epochMillis % 1000003), "
    "sum(size(p.status)), sum(toInteger(p.declined)), sum(p.score), sum(p.retries)"
)
SQL_CHECKSUMS = (
    "SELECT merchant, count(*), total(amount * length(card)), total(at % 1000003), "
    "total(length(status)), total(declined), total(score), total(retries) "
    f"FROM paid p WHERE {LIVE} GROUP BY merchant"
)
DUMP_QUERIES = {
    "dump_by_card": (f"MATCH (c:Card) WITH c MATCH (c)-[p:PAID]->(m) {CHECKSUMS}", SQL_CHECKSUMS),
    "dump_by_merchant": (
        f"MATCH (m:Merchant) WITH m MATCH (m)<-[p:PAID]-(c) {CHECKSUMS}",
        SQL_CHECKSUMS,
    ),
    "dump_cards": (
        "MATCH (c:Card) RETURN c.risk, count(*)",
        "SELECT risk, count(*) FROM cards GROUP BY risk",
    ),
    "dump_volumes": (
        "MATCH (m:Merchant) WHERE m.volume IS NOT NULL RETURN m.id, m.volume",
        "SELECT id, volume FROM merchants",
    ),
}
QUERIES |= DUMP_QUERIES


def choose_template(generator: random.Random) -> str:
    """The wide windows are the most frequent, so that their stored aggregates stay in use."""
    if generator.random() < 0.5:
        return f"{generator.choice(list(WINDOW_QUERIES))} P1D"
    return generator.choice(TEMPLATES)


def choose_merchant(generator: random.Random) -> int:
    return generator.choice([1, 2, 3, 7, *INITIAL_DEGREES, generator.choice(SMALL_MERCHANTS)])


def build_params(generator: random.Random, payment: dict) -> dict:
    first_ms = payment["props"]["at"] - generator.randrange(20_000_000)
    params = {"card": payment["from"]["id"], "merchant": payment["to"]["id"]}
    params |= {"payment": payment["id"], "first": first_ms}
    return {**params, "last": first_ms + generator.randrange(20_000_000)}


def build_statement(template: str, params: dict, prefix: str = "") -> dict:
    return {"template": template, "params": params, "query": prefix + QUERIES[template][0]}
