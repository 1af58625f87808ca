// Usage: node driver_checks.js PACKAGE URL CHECK [TOKEN]. Run by test_bolt.py.
import assert from "node:assert/strict";

const [packageName, url, checkName, token = ""] = process.argv.slice(2);
const neo4j = (await import(packageName)).default;
const config = { disableLosslessIntegers: true, maxTransactionRetryTime: 60_000 };
const driver = neo4j.driver(url, neo4j.auth.basic("any", token), config);
const session = driver.session({ fetchSize: 100 });

const fetchValue = async (runner, ...args) => (await runner.run(...args)).records[0].get(0);
const runManaged = (...args) =>
  (session.executeWrite ?? session.writeTransaction).call(session, ...args);

const checks = {
  async values() {
    const time = new neo4j.types.DateTime(1969, 12, 31, 23, 30, 0, 120_000_000, 3600);
    const sent = [null, true, -17, 1.5, "é".repeat(70_000), { key: [1] }];
    assert.deepEqual(await fetchValue(session, "RETURN $sent", { sent }), sent);
    const text = await fetchValue(session, "RETURN toString($time + $span)", {
      time,
      span: new neo4j.types.Duration(0, 1, 60, 0),
    });
    assert.match(text, /^1970-01-01T23:31:00\.120*\+01:00$/);
    assert.equal(String(await fetchValue(session, "RETURN $time", { time })), String(time));

    const integerQuery = "UNWIND range($one, 3) AS n RETURN [0, n][$one] SKIP $one LIMIT $one";
    assert.equal(await fetchValue(session, integerQuery, { one: 1 }), 2);

    const query = "MATCH p = (:Account {id: $id})-[r]->(:Device)<--(:Card {id: 'c'}) RETURN p, r";
    const { p, r } = (await session.run(query, { id: 17 })).records[0].toObject();
    assert.deepEqual([p.start.labels, p.end.properties], [["Account"], { id: "c" }]);
    assert.deepEqual([r.type, r.start], ["USED", p.start.identity]);
    assert.equal(p.segments[1].relationship.start, p.end.identity);
    assert.equal(new Date(String(r.properties.at)).toISOString(), "2027-01-06T09:30:00.120Z");
  },

  async temporal() {
    const { Date: CalendarDate, DateTime, LocalDateTime, LocalTime, Time } = neo4j.types;
    const now = new DateTime(2027, 3, 13, 17, 0, 0, 0, undefined, "America/Los_Angeles");
    assert.equal(await fetchValue(session, "RETURN $now.hour", { now }), 17);
    const later = await fetchValue(session, "RETURN $now + duration('PT24H')", { now });
    assert.deepEqual([later.day, later.hour, later.timeZoneId], [14, 18, now.timeZoneId]);
    for (const [value, text] of [
      [new CalendarDate(1969, 12, 31), "1969-12-31"],
      [new LocalDateTime(1969, 12, 31, 23, 30, 1, 120_000_000), "1969-12-31T23:30:01.120"],
      [new LocalTime(23, 30, 0, 0), "23:30"],
      [new Time(0, 30, 0, 0, 3600), "00:30+01:00"],
    ]) {
      const returned = await fetchValue(session, "RETURN [$value, toString($value)]", { value });
      assert.deepEqual(returned, [value, text]);
    }
  },

  async streaming() {
    const transaction = session.beginTransaction();
    const results = await Promise.all(
      [1, 2].map((step) => transaction.run(`UNWIND range(1, 5000, ${step}) AS n RETURN n`)),
    );
    assert.deepEqual([results[0].records.length, results[1].records.at(-1).get(0)], [5000, 4999]);
    await transaction.commit();
  },

  async transaction() {
    const first = await runManaged(async (transaction) => {
      const result = await transaction.run("RETURN epochgraph.epoch()");
      const epoch = result.records[0].get(0);
      assert.equal(JSON.parse(result.summary.notifications[0].description).epoch, epoch);
      await new Promise((resolve) => setTimeout(resolve, 500));
      assert.equal(await fetchValue(transaction, "RETURN epochgraph.epoch()"), epoch);
      return epoch;
    });
    const fetchEpoch = (metadata) =>
      fetchValue(session, "RETURN epochgraph.epoch()", {}, { metadata });
    assert.ok((await fetchEpoch({ min_epoch: first + 3, app: "test" })) >= first + 3);
    assert.equal(await fetchEpoch({ at_epoch: first }), first);
  },

  async errors() {
    let attemptCount = 0;
    const invalidWork = (transaction) => ++attemptCount && transaction.run("MATCH (a:No) RETURN a");
    await assert.rejects(runManaged(invalidWork), { code: /SyntaxError/, message: /No/ });
    assert.equal(attemptCount, 1);
    const unreachable = { timeout: 100, metadata: { min_positions: { missing: 1 } } };
    await assert.rejects(session.run("RETURN 1", {}, unreachable), { code: /TransactionTimedOut/ });
    const slowWork = (transaction) => ++attemptCount && transaction.run("RETURN 1");
    await assert.rejects(runManaged(slowWork, unreachable), { code: /TransactionTimedOut/ });
    assert.equal(attemptCount, 2);
    for (const [options, code] of [
      [{ database: "staging" }, /DatabaseNotFound/],
      [{ impersonatedUser: "analyst" }, /Forbidden/],
    ]) {
      const otherSession = driver.session(options);
      await assert.rejects(otherSession.run("RETURN 1"), { code });
      await otherSession.close();
    }
    assert.equal(await fetchValue(session, "RETURN 1"), 1);
  },

  // Prints each epoch, until standard input ends.
  async failover() {
    let isRunning = true;
    process.stdin.on("end", () => (isRunning = false)).resume();
    while (isRunning) {
      console.log(await runManaged((work) => fetchValue(work, "RETURN epochgraph.epoch()")));
    }
  },

  // Outlasts the server's hint for the receive timeout, first in a query and then idle.
  async keep_alive() {
    const unreachable = { timeout: 7000, metadata: { min_positions: { missing: 1 } } };
    await assert.rejects(session.run("RETURN 1", {}, unreachable), { code: /TransactionTimedOut/ });
    const transaction = session.beginTransaction();
    await transaction.run("RETURN 1");
    await new Promise((resolve) => setTimeout(resolve, 6000));
    assert.equal(await fetchValue(transaction, "RETURN 1"), 1);
  },

  async connect() {
    assert.equal(await fetchValue(session, "RETURN 1"), 1);
  },
};

try {
  await checks[checkName]();
} finally {
  await session.close();
  await driver.close();
}
