-- The statements in which the production profile differs from postgresql_payments.sql. The two load
-- statements run after those of that file.

-- name: before load
ALTER TABLE account ADD risk_score float8;
ALTER TABLE sent ALTER id TYPE uuid USING NULL;
ALTER TABLE paid ALTER id TYPE uuid USING NULL, ADD currency text, ADD mcc text, ADD country text,
  ADD status text, ADD channel text, ADD entry_mode text;

-- name: after load
CREATE INDEX ON paid (merchant, at) INCLUDE (amount, declined, card);
-- In PostgreSQL's favour, this index has the threshold of the query.
CREATE INDEX ON account (id) WHERE risk_score > 0.99;
CHECKPOINT;

-- name: upsert account attribute risk_score
INSERT INTO account SELECT source, attribute, NULL, risk_score FROM $rows;
-- name: upsert account at attribute risk_score
INSERT INTO account SELECT source, attribute, at, risk_score FROM $rows;
-- name: upsert account risk_score
UPDATE account SET risk_score = r.risk_score FROM $rows WHERE id = r.source;
-- name: upsert paid at amount declined details
INSERT INTO paid SELECT * FROM $rows;

-- name: merchant_velocity
SELECT count(*), coalesce(sum(amount), 0), count(*) FILTER (WHERE declined) FROM paid
WHERE merchant = $merchant AND at > $now - 600000 AND at <= $now;
-- Unlike count(DISTINCT), the subquery can use a hash table.
-- name: merchant_distinct_cards
SELECT count(*) FROM (
  SELECT DISTINCT card FROM paid WHERE merchant = $merchant AND at > $now - 60000) cards;
-- name: card_history
SELECT p.id, to_char(to_timestamp(p.at / 1000.0) AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.MS"Z"'),
  p.currency, (SELECT category FROM merchant m WHERE m.id = p.merchant)
FROM (SELECT id, at, currency, merchant FROM paid WHERE card = $card AND status <> 'refunded'
  ORDER BY at DESC, id LIMIT 10) p
ORDER BY p.at DESC, p.id;
-- name: risky_neighbours
SELECT count(DISTINCT a.id)
FROM card_used c JOIN account_used u USING (device) JOIN account a ON a.id = u.account
WHERE c.card = $card AND a.risk_score > 0.99;
