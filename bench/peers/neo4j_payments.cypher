// The statements in which Neo4j differs from falkordb_payments.cypher.

// name: before load
CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE;
CREATE CONSTRAINT FOR (n:Card) REQUIRE n.id IS UNIQUE;
CREATE CONSTRAINT FOR (n:Device) REQUIRE n.id IS UNIQUE;
CREATE CONSTRAINT FOR (n:Merchant) REQUIRE n.id IS UNIQUE;

// name: after load
CREATE INDEX FOR ()-[p:PAID]-() ON (p.declined, p.at);
CALL db.awaitIndexes(3600);
CALL db.prepareForReplanning();

// name: shared_flagged_device
RETURN EXISTS {
  MATCH (:Card {id: $card})-[:USED]->()<-[:USED]-(a:Account) WHERE a.flagged_at > $now - 3600000 }
// The index has fewer entries in the window than a large merchant has relationships.
// name: merchant_card_testing
MATCH (:Card {id: $card})-[:PAID {id: $payment}]->(m) WITH m LIMIT 1
MATCH (other)-[p:PAID]->(merchant) USING INDEX p:PAID(declined, at)
WHERE p.declined = true AND p.at > $now - 5000 AND merchant = m AND p.id <> $payment
RETURN count(DISTINCT other)
