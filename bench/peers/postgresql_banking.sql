-- The breadth comparison for PostgreSQL. Edges are indexed from both ends, with covering indexes.
-- Of the node properties, only the one that banking_schema.json indexes has an index.

-- name: before load
CREATE TABLE customer (id bigint PRIMARY KEY, name text, country text, risk int, sanctioned bool);
CREATE TABLE account (id bigint PRIMARY KEY, balance bigint, frozen bool);
CREATE TABLE company (id bigint PRIMARY KEY, country text);
CREATE TABLE address (id bigint PRIMARY KEY, city text);
CREATE TABLE branch (id bigint PRIMARY KEY);
CREATE TABLE holds (customer bigint, account bigint);
CREATE TABLE transfer (sender bigint, recipient bigint, id bigint, amount int, day int, channel text);
CREATE TABLE lives_at (customer bigint, address bigint);
CREATE TABLE uses (customer bigint, phone text);
CREATE TABLE directs (customer bigint, company bigint);
CREATE TABLE controls (parent bigint, child bigint, share int);
CREATE TABLE opened_at (account bigint, branch bigint);

-- name: after load
CREATE INDEX ON customer (risk);
CREATE INDEX ON transfer (sender, recipient) INCLUDE (id, amount, day, channel);
CREATE INDEX ON transfer (recipient, day) INCLUDE (sender, id, amount);
CREATE INDEX ON holds (customer, account);
CREATE INDEX ON holds (account, customer);
CREATE INDEX ON lives_at (customer, address);
CREATE INDEX ON lives_at (address, customer);
CREATE INDEX ON uses (customer, phone);
CREATE INDEX ON uses (phone, customer);
CREATE INDEX ON directs (customer, company);
CREATE INDEX ON directs (company, customer);
CREATE INDEX ON controls (parent, child);
CREATE INDEX ON controls (child, parent);
CREATE INDEX ON opened_at (account, branch);
CREATE INDEX ON opened_at (branch, account);
VACUUM (ANALYZE, FREEZE);
CHECKPOINT;

-- name: account_summary
SELECT h.account, count(t.id), coalesce(sum(t.amount), 0)
FROM holds h LEFT JOIN transfer t ON t.sender = h.account
WHERE h.customer = $customer GROUP BY h.account ORDER BY h.account;

-- name: top_counterparties
SELECT recipient, sum(amount) AS total FROM transfer WHERE sender = $account
GROUP BY recipient ORDER BY total DESC, recipient LIMIT 3;

-- name: round_trips
SELECT count(*) FROM transfer x JOIN transfer y ON y.sender = x.recipient
WHERE x.sender = $account AND y.recipient = $account AND x.day < y.day;

-- name: triangle_cycles
SELECT count(*) FROM transfer x JOIN transfer y ON y.sender = x.recipient
JOIN transfer z ON z.sender = y.recipient
WHERE x.sender = $account AND z.recipient = $account AND x.id <> y.id AND y.id <> z.id
  AND x.id <> z.id;

-- name: timed_four_cycles
SELECT count(*) FROM transfer w JOIN transfer x ON x.sender = w.recipient
JOIN transfer y ON y.sender = x.recipient JOIN transfer z ON z.sender = y.recipient
WHERE w.sender = $account AND z.recipient = $account AND w.day < x.day AND x.day < y.day
  AND y.day < z.day;

-- name: frozen_within_three_hops
WITH RECURSIVE reached(id, depth) AS (
  SELECT recipient, 1 FROM transfer WHERE sender = $account
  UNION
  SELECT t.recipient, depth + 1 FROM reached r JOIN transfer t ON t.sender = r.id WHERE depth < 3)
SELECT count(DISTINCT id) FROM reached JOIN account USING (id) WHERE frozen;

-- name: large_transfer_chains
WITH RECURSIVE chain(id, edges) AS (
  SELECT recipient, ARRAY[id] FROM transfer WHERE sender = $account AND amount > 3000
  UNION ALL
  SELECT t.recipient, edges || t.id FROM chain c JOIN transfer t ON t.sender = c.id
  WHERE t.amount > 3000 AND cardinality(edges) < 5 AND t.id <> ALL (edges))
SELECT count(*), count(DISTINCT id) FROM chain WHERE cardinality(edges) >= 2;

-- name: shortest_transfer_path
WITH RECURSIVE forward(id, depth) AS (
  SELECT $account::bigint, 0
  UNION
  SELECT t.recipient, depth + 1 FROM forward f JOIN transfer t ON t.sender = f.id WHERE depth < 3),
backward(id, depth) AS (
  SELECT $other::bigint, 0
  UNION
  SELECT t.sender, depth + 1 FROM backward b JOIN transfer t ON t.recipient = b.id WHERE depth < 2)
SELECT f.depth + b.depth FROM forward f JOIN backward b USING (id) WHERE $account <> $other
ORDER BY 1 LIMIT 1;

-- name: beneficial_owners
WITH RECURSIVE ancestor(id, depth) AS (
  SELECT $company::bigint, 0
  UNION ALL
  SELECT parent, depth + 1 FROM ancestor a JOIN controls ON child = a.id WHERE depth < 8)
SELECT DISTINCT c.id, c.risk FROM ancestor a JOIN directs d ON d.company = a.id
JOIN customer c ON c.id = d.customer ORDER BY c.risk DESC, c.id LIMIT 5;

-- name: shared_identity
SELECT customer, count(*) AS link_count FROM (
  SELECT o.customer FROM lives_at c JOIN lives_at o USING (address) WHERE c.customer = $customer
  UNION ALL
  SELECT o.customer FROM uses c JOIN uses o USING (phone) WHERE c.customer = $customer) links
WHERE customer <> $customer GROUP BY customer ORDER BY link_count DESC, customer LIMIT 10;

-- name: sanctions_exposure
SELECT count(DISTINCT o.id), coalesce(sum(t.amount), 0)
FROM holds h JOIN transfer x ON x.sender = h.account JOIN transfer t ON t.sender = x.recipient
JOIN holds g ON g.account = t.recipient JOIN customer o ON o.id = g.customer
WHERE h.customer = $customer AND x.id <> t.id AND o.sanctioned AND o.id <> $customer;

-- name: scatter_gather
SELECT y.recipient, count(DISTINCT y.sender) AS mule_count
FROM transfer x JOIN transfer y ON y.sender = x.recipient
WHERE x.sender = $account AND y.recipient <> $account AND x.id <> y.id
GROUP BY y.recipient HAVING count(DISTINCT y.sender) >= 2
ORDER BY mule_count DESC, y.recipient LIMIT 5;

-- name: unrelated_recipients
SELECT count(DISTINCT t.recipient), count(DISTINCT d.company)
FROM transfer t LEFT JOIN holds h ON h.account = t.recipient LEFT JOIN directs d USING (customer)
WHERE t.sender = $account
  AND NOT EXISTS (SELECT FROM transfer r WHERE r.sender = t.recipient AND r.recipient = $account);

-- name: hub_top_senders
SELECT sender, sum(amount) AS total FROM transfer
WHERE recipient = $hub AND day >= $day AND day < $day + 30
GROUP BY sender ORDER BY total DESC, sender LIMIT 10;

-- name: hub_to_customer
SELECT count(*), coalesce(sum(t.amount), 0)
FROM holds h JOIN transfer x ON x.sender = h.account JOIN transfer t ON t.sender = x.recipient
WHERE h.customer = $customer AND t.recipient = $hub AND x.id <> t.id;

-- name: branch_risk_by_country
SELECT c.country, count(*), max(c.risk)
FROM opened_at o JOIN account a ON a.id = o.account JOIN holds h ON h.account = a.id
JOIN customer c ON c.id = h.customer
WHERE o.branch = $branch AND a.frozen GROUP BY c.country ORDER BY c.country;

-- name: indexed_risk_cohort
SELECT c.id, sum(t.amount) AS total
FROM customer c JOIN holds h ON h.customer = c.id JOIN transfer t ON t.sender = h.account
WHERE c.risk = $risk AND t.channel = 'crypto' GROUP BY c.id ORDER BY total DESC, c.id LIMIT 10;

-- name: unindexed_name_search
SELECT c.id, h.city
FROM customer c LEFT JOIN lives_at l ON l.customer = c.id LEFT JOIN address h ON h.id = l.address
WHERE starts_with(c.name, $prefix) AND c.country = $country ORDER BY c.id LIMIT 20;

-- name: structuring_scan
SELECT sender, count(*) AS transfer_count FROM transfer
WHERE channel = 'cash' AND amount >= 9000 AND amount < 10000 AND day >= $day
GROUP BY sender ORDER BY transfer_count DESC, sender LIMIT 10;

-- name: shell_company_directors
SELECT d.customer, count(*) AS company_count FROM directs d JOIN company o ON o.id = d.company
WHERE o.country = $country
  AND o.id IN (SELECT parent FROM controls GROUP BY parent HAVING count(*) >= 2)
GROUP BY d.customer ORDER BY company_count DESC, d.customer LIMIT 10;

-- name: pass_through
SELECT count(*), coalesce(sum(y.amount), 0) FROM transfer x, transfer y
WHERE x.recipient = $account AND y.sender = $account AND x.id <> y.id AND y.day >= x.day
  AND y.day <= x.day + 30 AND y.amount * 2 > x.amount;

-- name: hub_latest_transfers
SELECT day, id, sender FROM transfer WHERE recipient = $hub AND day <= $day
ORDER BY day DESC, id LIMIT 10;

-- name: hub_degree
SELECT (SELECT count(*) FROM transfer WHERE recipient = $hub),
       (SELECT count(*) FROM transfer WHERE sender = $hub);

-- name: channel_profile
SELECT CASE WHEN amount > 1000 THEN 1 ELSE 0 END AS is_large, count(*), min(day), max(day) FROM (
  SELECT t.* FROM holds h JOIN transfer t ON t.sender = h.account WHERE h.customer = $customer
  UNION ALL
  SELECT t.* FROM holds h JOIN transfer t ON t.recipient = h.account
  WHERE h.customer = $customer AND t.sender <> t.recipient) t
WHERE channel IN ('cash', 'crypto') OR amount > 5000 GROUP BY 1 ORDER BY 1;

-- name: household_transfers
SELECT count(DISTINCT o.customer), coalesce(sum(t.amount), 0)
FROM lives_at c JOIN lives_at o USING (address) JOIN holds h ON h.customer = o.customer
JOIN transfer t ON t.sender = h.account JOIN account b ON b.id = t.recipient
WHERE c.customer = $customer AND o.customer <> $customer AND b.balance < 100000;

-- name: same_branch_recipients
SELECT count(*) FROM opened_at a JOIN opened_at b USING (branch)
JOIN transfer y ON y.recipient = b.account JOIN transfer x ON x.recipient = y.sender
WHERE a.account = $account AND x.sender = $account AND b.account <> $account AND x.id <> y.id;

-- name: common_recipients
SELECT t.sender, count(DISTINCT m.recipient) AS shared
FROM (SELECT DISTINCT recipient FROM transfer x WHERE sender = $account AND
        (SELECT count(*) FROM (SELECT FROM transfer WHERE recipient = x.recipient LIMIT 100) i) < 100
     ) m JOIN transfer t USING (recipient)
WHERE t.sender <> $account GROUP BY t.sender ORDER BY shared DESC, t.sender LIMIT 5;

-- name: high_risk_directors
SELECT count(*), count(DISTINCT c.id)
FROM customer c JOIN directs d ON d.customer = c.id JOIN company o ON o.id = d.company
WHERE c.risk >= 995 AND o.country = $country AND NOT EXISTS (SELECT FROM controls WHERE child = o.id);

-- name: riskiest_customers
SELECT risk, id FROM customer WHERE risk <= $risk ORDER BY risk DESC, id LIMIT 10;

-- name: daily_volume
SELECT day, count(*), sum(amount) FROM transfer WHERE day >= $day AND day < $day + 7
GROUP BY day ORDER BY day;

-- name: crowded_addresses
SELECT address, count(*) AS resident_count FROM lives_at GROUP BY address HAVING count(*) >= 5
ORDER BY resident_count DESC, address LIMIT 10;

-- name: sanctioned_to_frozen
SELECT count(*), coalesce(sum(t.amount), 0)
FROM customer c JOIN holds h ON h.customer = c.id JOIN transfer t ON t.sender = h.account
JOIN account b ON b.id = t.recipient WHERE b.frozen AND c.sanctioned AND t.day >= $day;

-- name: hub_largest_cash
SELECT t.amount, t.id, c.country FROM transfer t JOIN holds h ON h.account = t.sender
JOIN customer c ON c.id = h.customer WHERE t.recipient = $hub AND t.channel = 'cash'
ORDER BY t.amount DESC, t.id LIMIT 5;

-- name: dormant_accounts
SELECT count(*), max(balance) FROM account a WHERE balance > 990000
AND NOT EXISTS (SELECT FROM transfer WHERE sender = a.id AND day >= $day);

-- name: shared_phone_pairs
SELECT a.id, b.id FROM customer a JOIN uses x ON x.customer = a.id JOIN uses y USING (phone)
JOIN customer b ON b.id = y.customer
WHERE a.risk = $risk AND b.risk > 900 AND a.country <> b.country ORDER BY a.id, b.id LIMIT 20;

-- name: customers_by_country
SELECT country, risk / 500, count(*), sum(risk) FROM customer
WHERE risk > 100 AND country IN ($country, 'US') GROUP BY 1, 2 ORDER BY 1, 2;

-- name: transfer_by_id
SELECT t.sender, t.recipient, t.amount, b.balance FROM transfer t JOIN account b ON b.id = t.recipient
WHERE t.id = $account;
