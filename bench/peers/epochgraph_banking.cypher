// The breadth comparison's queries. postgresql_banking.sql has the same ones in SQL.

// name: account_summary
MATCH (:Customer {id: $customer})-[:HOLDS]->(a:Account)
OPTIONAL MATCH (a)-[t:TRANSFER]->()
RETURN a.id AS account, count(t), sum(t.amount) ORDER BY account

// name: top_counterparties
MATCH (:Account {id: $account})-[t:TRANSFER]->(b:Account)
RETURN b.id AS recipient, sum(t.amount) AS total ORDER BY total DESC, recipient LIMIT 3

// name: round_trips
MATCH (a:Account {id: $account})-[x:TRANSFER]->(:Account)-[y:TRANSFER]->(a)
WHERE x.day < y.day RETURN count(*)

// name: triangle_cycles
MATCH (a:Account {id: $account})-[:TRANSFER]->()-[:TRANSFER]->()-[:TRANSFER]->(a)
RETURN count(*)

// name: timed_four_cycles
MATCH (a:Account {id: $account})-[w:TRANSFER]->()-[x:TRANSFER]->()-[y:TRANSFER]->()-[z:TRANSFER]->(a)
WHERE w.day < x.day AND x.day < y.day AND y.day < z.day RETURN count(*)

// name: frozen_within_three_hops
MATCH (:Account {id: $account})-[:TRANSFER*1..3]->(b:Account) WHERE b.frozen
RETURN count(DISTINCT b)

// name: large_transfer_chains
MATCH (:Account {id: $account})-[ts:TRANSFER*2..5]->(b:Account)
WHERE all(t IN ts WHERE t.amount > 3000) RETURN count(*), count(DISTINCT b)

// name: shortest_transfer_path
MATCH (a:Account {id: $account}), (b:Account {id: $other}) WHERE a <> b
MATCH p = shortestPath((a)-[:TRANSFER*..5]->(b)) RETURN length(p)

// name: beneficial_owners
MATCH (:Company {id: $company})<-[:CONTROLS*0..8]-(:Company)<-[:DIRECTS]-(c:Customer)
RETURN DISTINCT c.id AS customer, c.risk AS risk ORDER BY risk DESC, customer LIMIT 5

// name: shared_identity
MATCH (:Customer {id: $customer})-[:LIVES_AT|USES]->()<-[:LIVES_AT|USES]-(o:Customer)
RETURN o.id AS other, count(*) AS link_count ORDER BY link_count DESC, other LIMIT 10

// name: sanctions_exposure
MATCH (:Customer {id: $customer})-[:HOLDS]->()-[:TRANSFER]->()-[t:TRANSFER]->()<-[:HOLDS]-(o:Customer)
WHERE o.sanctioned AND o.id <> $customer RETURN count(DISTINCT o), sum(t.amount)

// name: scatter_gather
MATCH (a:Account {id: $account})-[:TRANSFER]->(m:Account)-[:TRANSFER]->(b:Account) WHERE b <> a
WITH b, count(DISTINCT m) AS mule_count WHERE mule_count >= 2
RETURN b.id AS collector, mule_count ORDER BY mule_count DESC, collector LIMIT 5

// name: unrelated_recipients
MATCH (a:Account {id: $account})-[:TRANSFER]->(b:Account)
WHERE NOT EXISTS { MATCH (b)-[:TRANSFER]->(a) }
OPTIONAL MATCH (b)<-[:HOLDS]-(:Customer)-[:DIRECTS]->(c:Company)
RETURN count(DISTINCT b), count(DISTINCT c)

// name: hub_top_senders
MATCH (:Account {id: $hub})<-[t:TRANSFER]-(a:Account) WHERE t.day >= $day AND t.day < $day + 30
RETURN a.id AS sender, sum(t.amount) AS total ORDER BY total DESC, sender LIMIT 10

// name: hub_to_customer
MATCH (:Account {id: $hub})<-[t:TRANSFER]-(:Account)<-[:TRANSFER]-(:Account)<-[:HOLDS]-(:Customer {id: $customer})
RETURN count(*), sum(t.amount)

// name: branch_risk_by_country
MATCH (:Branch {id: $branch})<-[:OPENED_AT]-(a:Account)<-[:HOLDS]-(c:Customer) WHERE a.frozen
RETURN c.country AS country, count(*), max(c.risk) ORDER BY country

// name: indexed_risk_cohort
MATCH (c:Customer {risk: $risk})-[:HOLDS]->(:Account)-[t:TRANSFER {channel: 'crypto'}]->()
RETURN c.id AS customer, sum(t.amount) AS total ORDER BY total DESC, customer LIMIT 10

// name: unindexed_name_search
MATCH (c:Customer) WHERE c.name STARTS WITH $prefix AND c.country = $country
OPTIONAL MATCH (c)-[:LIVES_AT]->(h:Address)
RETURN c.id AS customer, h.city ORDER BY customer LIMIT 20

// name: structuring_scan
MATCH (a:Account)-[t:TRANSFER]->()
WHERE t.channel = 'cash' AND t.amount >= 9000 AND t.amount < 10000 AND t.day >= $day
RETURN a.id AS account, count(*) AS transfer_count ORDER BY transfer_count DESC, account LIMIT 10

// name: shell_company_directors
MATCH (c:Customer)-[:DIRECTS]->(o:Company {country: $country})
WHERE COUNT { MATCH (o)-[:CONTROLS]->() } >= 2
RETURN c.id AS customer, count(*) AS company_count ORDER BY company_count DESC, customer LIMIT 10

// name: pass_through
MATCH (:Account)-[x:TRANSFER]->(:Account {id: $account})-[y:TRANSFER]->(:Account)
WHERE y.day >= x.day AND y.day <= x.day + 30 AND y.amount * 2 > x.amount
RETURN count(*), sum(y.amount)

// name: hub_latest_transfers
MATCH (:Account {id: $hub})<-[t:TRANSFER]-(a:Account) WHERE t.day <= $day
RETURN t.day AS day, t.id AS transfer, a.id ORDER BY day DESC, transfer LIMIT 10

// name: hub_degree
MATCH (a:Account {id: $hub}) RETURN COUNT { (a)<-[:TRANSFER]-() }, COUNT { (a)-[:TRANSFER]->() }

// name: channel_profile
MATCH (:Customer {id: $customer})-[:HOLDS]->()-[t:TRANSFER]-()
WHERE t.channel IN ['cash', 'crypto'] OR t.amount > 5000
RETURN CASE WHEN t.amount > 1000 THEN 1 ELSE 0 END AS is_large, count(*), min(t.day), max(t.day)
ORDER BY is_large

// name: household_transfers
MATCH (c:Customer {id: $customer})-[:LIVES_AT]->()<-[:LIVES_AT]-(o:Customer),
      (o)-[:HOLDS]->()-[t:TRANSFER]->(b:Account)
WHERE b.balance < 100000 RETURN count(DISTINCT o), sum(t.amount)

// name: same_branch_recipients
MATCH (a:Account {id: $account})-[:OPENED_AT]->(h:Branch)<-[:OPENED_AT]-(b:Account),
      (a)-[:TRANSFER]->()-[:TRANSFER]->(b)
RETURN count(*)

// name: common_recipients
MATCH (a:Account {id: $account})-[:TRANSFER]->(m:Account) WITH DISTINCT a, m
WHERE COUNT { (m)<-[:TRANSFER]-() } < 100
MATCH (m)<-[:TRANSFER]-(o:Account) WHERE o <> a
RETURN o.id AS other, count(DISTINCT m) AS shared ORDER BY shared DESC, other LIMIT 5

// name: high_risk_directors
MATCH (o:Company)<-[:DIRECTS]-(c:Customer) WHERE c.risk >= 995 AND o.country = $country
AND NOT EXISTS { (o)<-[:CONTROLS]-() } RETURN count(*), count(DISTINCT c)

// name: riskiest_customers
MATCH (c:Customer) WHERE c.risk <= $risk
RETURN c.risk AS risk, c.id AS customer ORDER BY risk DESC, customer LIMIT 10

// name: daily_volume
MATCH ()-[t:TRANSFER]->() WHERE t.day >= $day AND t.day < $day + 7
RETURN t.day AS day, count(*), sum(t.amount) ORDER BY day

// name: crowded_addresses
MATCH (c:Customer)-[:LIVES_AT]->(h:Address) WITH h, count(c) AS resident_count
WHERE resident_count >= 5
RETURN h.id AS address, resident_count ORDER BY resident_count DESC, address LIMIT 10

// name: sanctioned_to_frozen
MATCH (c:Customer)-[:HOLDS]->(:Account)-[t:TRANSFER]->(b:Account)
WHERE b.frozen AND c.sanctioned AND t.day >= $day RETURN count(*), sum(t.amount)

// name: hub_largest_cash
MATCH (:Account {id: $hub})<-[t:TRANSFER {channel: 'cash'}]-(a:Account)<-[:HOLDS]-(c:Customer)
RETURN t.amount AS amount, t.id AS transfer, c.country ORDER BY amount DESC, transfer LIMIT 5

// name: dormant_accounts
MATCH (a:Account) WHERE a.balance > 990000
AND NOT EXISTS { (a)-[t:TRANSFER]->() WHERE t.day >= $day } RETURN count(*), max(a.balance)

// name: shared_phone_pairs
MATCH (a:Customer)-[:USES]->(:Phone)<-[:USES]-(b:Customer)
WHERE a.risk = $risk AND b.risk > 900 AND a.country <> b.country
RETURN a.id AS first, b.id AS second ORDER BY first, second LIMIT 20

// name: customers_by_country
MATCH (c:Customer) WHERE c.risk > 100 AND c.country IN [$country, 'US']
RETURN c.country AS country, c.risk / 500 AS band, count(*), sum(c.risk)
ORDER BY country, band

// name: transfer_by_id
MATCH (a:Account)-[t:TRANSFER]->(b:Account) WHERE t.id = $account
RETURN a.id, b.id, t.amount, b.balance
