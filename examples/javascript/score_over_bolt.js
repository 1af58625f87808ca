// Usage: node score_over_bolt.js neo4j://HOST:PORT CARD [STREAM SEQ]
// Scores a card with the official Neo4j driver. With STREAM and SEQ, the score includes that event.
import neo4j from "neo4j-driver";

const SHARED_DEVICE = `
  RETURN EXISTS { MATCH (:Card {id: $card})-[:USED]->(:Device)<-[:USED]-(a:Account)
                  WHERE a.flagged_at > datetime() - duration('PT1H') } AS shared,
         epochgraph.epoch() AS epoch, epochgraph.age_ms() AS age_ms`;

const [url, card, stream, seq] = process.argv.slice(2);
const driver = neo4j.driver(url, neo4j.auth.bearer(process.env.EPOCHGRAPH_TOKEN ?? ""), {
  disableLosslessIntegers: true,
  maxTransactionRetryTime: 1000,
  // Below the acquisition timeout, so that the driver passes a router whose host is down.
  connectionTimeout: 1000,
  connectionAcquisitionTimeout: 5000,
});
const metadata = { max_staleness_ms: 2000, min_positions: stream ? { [stream]: Number(seq) } : {} };
try {
  // Without the database's name, the driver depends on the URL's gateway.
  const config = { database: "neo4j", transactionConfig: { timeout: 1000, metadata } };
  const { records } = await driver.executeQuery(SHARED_DEVICE, { card }, config);
  const { shared, epoch, age_ms } = records[0].toObject();
  console.log(JSON.stringify({ decision: shared ? "decline" : "approve", epoch, age_ms }));
} catch (error) {
  // An error is never "no fraud".
  console.log(JSON.stringify({ decision: "review", cause: error.message }));
  process.exitCode = 1;
} finally {
  await driver.close();
}
