// Usage: node score_checkout.js http://HOST:PORT[,...] CHECKOUT_ID CARD DEVICE
// Records that CARD uses DEVICE and scores the checkout, in one request. It needs the schema and the
// query set "checkout" of examples/quickstart. score_over_bolt.js uses the Neo4j driver instead.
// Set NODE_EXTRA_CA_CERTS to the certificate of the cluster's own authority, if it has one.

const [urlList, checkoutId, card, device] = process.argv.slice(2);
const urls = urlList.split(",");
const attemptCount = Math.max(3, urls.length);
const now = new Date().toISOString();
// A retry sends the same body, so its events are applied once, whichever gateway gets it.
const body = JSON.stringify({
  query_set: "checkout",
  params: { card, device },
  events: [
    {
      op: "upsert_edge",
      type: "USED",
      from: { label: "Card", id: card },
      to: { label: "Device", id: device },
      props: { first_at: now, last_at: now },
    },
  ],
  request_id: checkoutId,
  request_time: now,
  timeout_ms: 1000,
  max_staleness_ms: 2000,
});

async function sendRequest(url) {
  const headers = { Authorization: `Bearer ${process.env.EPOCHGRAPH_TOKEN ?? ""}` };
  const signal = AbortSignal.timeout(2000);
  try {
    return await (
      await fetch(`${url}/v1/queries`, { method: "POST", headers, body, signal })
    ).json();
  } catch (error) {
    return { error: { message: error.message, retryable: true } };
  }
}

// A feature that has failed or timed out is never "no fraud".
function decideCheckout({ results, epoch }) {
  const features = Object.fromEntries(results.map(({ name, rows }) => [name, rows?.[0][0]]));
  const failed_features = results.filter(({ error }) => error).map(({ name }) => name);
  const isFraud = features.shared_flagged_device || features.cards_on_device > 20;
  const decision = isFraud ? "decline" : failed_features.length > 0 ? "review" : "approve";
  return { decision, failed_features, epoch };
}

let reply = await sendRequest(urls[0]);
for (let attempt = 1; attempt < attemptCount && reply.error?.retryable; attempt++)
  reply = await sendRequest(urls[attempt % urls.length]);
const score = reply.results
  ? decideCheckout(reply)
  : { decision: "review", cause: reply.error?.message };
console.log(JSON.stringify(score));
process.exitCode = reply.results ? 0 : 1;
