# Thresholds and corner cases of the client interfaces

The manual states the rules on which clients depend. This entry records the thresholds behind them and their rare cases, as of commit `eb34ff64`.

## HTTP

- A `200` reply has `suppressed_count`, the number of the request's new upserts that were suppressed. Once a cluster has had a
  suppression, the gateway asks a replica for it, with one sub-request per 2,048 upserts. It is null if those take over 5 s or exceed the
  timeout; the events are saved nonetheless. The metric `replica_suppressed_events_total` covers all streams.

**Order across connections.** A connection's first query waits until the gateway has learnt the leader's
closed epoch, for at most a third of its timeout. A gateway that has had no leader for `max_ready_age_ms` does not wait.
A client that reconnects therefore reads no older epoch, also after a restart of the cluster, unless the new gateway
reaches no leader in that time or the last reply had `closed: false`. `min_epoch` holds in every case, and also among connections that are already in use.

**While a partition is stalled**, a query with `max_staleness_ms` keeps reading the closed epoch
until that is older than 0.9 of the bound, and then reads the oldest committed epoch within the
bound. If it needs the stalled partition, it fails at once with `UNAVAILABLE`. It also does so at the
closed epoch, once all replicas of that partition have been silent for a third of its timeout (at least 50 ms).

**A partition is down** while it is stalled and none of its replicas has reported to the sequencers for 1 s. A query that needs it, with or without
`max_staleness_ms`, still asks every replica. It fails with a retryable `UNAVAILABLE` that names the partition once one of these holds for each:

| The replica | The query fails |
| --- | --- |
| The connection to it has failed during the read, as after a crash | About 1 s after the fault; a later query as soon as its connection attempts fail |
| The partition has been down for 1 s, and the replica has sent this gateway nothing during 500 ms of the read, or during a third of the remaining timeout if that is less | About 2 s after the fault; a later query after that wait |

A query without `max_staleness_ms` waits until its timeout for a replica that is slow, is loading its data, or still reports to the sequencers.

**Overload.** A query is refused on arrival with `THROTTLED` if queries currently wait longer than
an eighth of its timeout to start. Scans and other expensive queries run at low priority, 8 at a
time on each gateway, or one for each of its workers if that is more.

| Setting | Past it |
| --- | --- |
| `max_request_bytes`; [`max_broadcast_bytes`](sequencer-parameters.md#sealing) | 413 |
| `max_broadcast_deletes`: the new node deletes of one request, times the partitions | 413, with the allowed number in `max_node_deletes` |
| `max_statements_per_request`; `max_memory_bytes` and `max_result_bytes` of one query | 422 |
| Nesting of parameters, fixed at 128 levels | 422 |
| `max_pending_queries`, `max_pending_query_bytes`, `max_ingest_bytes` (at most a sixth of the available memory) | 429 |
| `max_pipelined_requests` of one connection | The server stops reading |
| Unread responses, fixed at 64 MiB per connection and 256 MiB in total | 429 instead of a response above 16 KiB. Above half of the total, a connection that has read nothing for 2 s is closed. |
| Partly received bodies: `max_buffered_request_bytes` in total, and at most a sixth of the available memory | 429. A declared `Content-Length` reserves nothing. |
| A request without a valid token, where tokens are configured | Its body is discarded, and its connection holds one unsent response at most. |
| `max_connections` | A new connection replaces one that has shown no valid token for a second, or gets 503 |
| Three quarters of `ulimit -n` | A new connection replaces one that has sent nothing or no valid token, or is closed |

A gateway without tokens answers these with 403, on every route except `/readyz`:

| Request | What it would allow |
| --- | --- |
| `Host` is neither an IP address nor `localhost` or a subdomain of it. A name without a dot passes if the request has neither `User-Agent` nor `Origin`. | Reading and writing through DNS rebinding |
| `Origin` differs from both `Host` and `X-Forwarded-Host`. If `Sec-Fetch-Site` is present too, it decides instead, and must be `same-origin`. | Writes by a page of another origin |

## Age and deadlines

`age_ms` uses the gateway's monotonic clock and a quorum of the sequencers. A reply waits until servers on two other hosts, or one if no second answers, have shown how long
the gateway's own clock stood still. A request's timeout is known only once it is parsed, which takes about 7 ms per MB.
1,000 new query texts in one batch delay the gateway's other replies by 70 ms.

## Faults outside the model

| Id | Fault and harm | Why no design closes it | Defence |
| --- | --- | --- | --- |
| LOSS-11 | A whole host returns to a time when its cluster had one or two sequencers, and reaches no node that is ahead. It continues the old log, and acknowledges events in it. | It has the same bytes as a small cluster that has rebooted and must start. | It yields on contact with a newer log. Create clusters with three sequencers or more. Restore backups, never disk images. |
| LOSS-52 | Two sequencers reboot on old disks, or most lose theirs, after a replica has moved, and all nodes that know of the move are down. An old log leads, and replaces acknowledged events. | The running nodes see a power failure with one dead host, which must need no operator. | No sequencer leads until it has heard from the replicas that it knows. A replica with another hash chain stops, and keeps its files. |
| LOSS-41 | Most clocks are far ahead when a cluster is created. Edges with a TTL are acknowledged, and expire at once. | A present edge under clocks a year ahead equals a year-old backfill. | An epoch's time is one that a majority of the sequencers' clocks has reached, and later [steps](../../docs/sequencer.md#time) are limited. |
| LOSS-27 | Memory changes in one replica, outside its [checksums](../../docs/storage-engine.md#detecting-divergence). It answers until a check reaches the damage, for up to 34 minutes. | Memory can change after any last check. | Replicas verify their memory and compare digests in the background. |
| WRONG-2 | A gateway's clock stands still together with those of two other failure domains, or of all servers that it reaches. `age_ms` is too small. | Nothing that the gateway reaches shows the pause. | The age is corrected at the next contact with another server. Any other pause is measured to within a round trip. |

## Bolt

A routing table lists the gateways that have a Bolt address and are [ready](../../docs/monitoring.md#readiness), and is valid for 10 s.
A gateway that knows of no ready one lists all, for 1 s. If it also hears no server on another host, it may be cut off, and lists itself
only as a router; `bolt://` still reaches it.

The gateway sends the hint `connection.recv_timeout_seconds` of 5, and a keep-alive every second while
a query runs. A driver therefore abandons an open connection to a paused or unreachable gateway after 5 s.

Rows are encoded only as fast as the client reads them, and the gateway stops reading from a client
that does not read. A transaction whose unfetched results exceed `bolt_max_open_result_bytes` cannot
run another query. When all connections together buffer twice that amount, the gateway closes those
that have held the most for the longest time. Connections that buffer less than 256 KiB are not counted.
It closes connections likewise when their unprocessed input, from 32 KiB each, exceeds both a sixth of the
available memory and four times `bolt_max_message_bytes`. A partly received message counts with its received bytes.
Messages that wait behind a running query or unread rows count with their receive buffer, which is below 2 MiB.

## Query language

`ORDER BY` sorts mixed types as map, node, edge, list, path, datetime, local datetime, date, time,
local time, duration, string, boolean, number, null. Strings are ordered by code point, and their
offsets and lengths count code points. In a query with a pattern, `DISTINCT` and grouping represent equal
values by the integer, `-0.0`, or the lowest offset from UTC, in whatever order the rows arrive.

`trim(LEADING '0' FROM text)` is `ltrim(text, '0')`; likewise `TRAILING` and `BOTH`. `split` also takes a list of delimiters, of up to 256 bytes in all.

`sum`, `avg`, `stDev`, `stDevP` and `percentileCont` compute exactly and round once, so their result
does not depend on the number of partitions. A `sum` overflows only if its total does. Every call of
`rand()` gives an independent pseudorandom value, in each row, subquery and execution, except in a whole sort key
that repeats a column of `DISTINCT` or an aggregation. It is refused
inside an aggregate, and in the `SKIP` or `LIMIT` of a subquery.

These regular expressions are refused:

| Refused | Alternative |
| --- | --- |
| Backreferences, lookaround, atomic groups, possessive quantifiers, `\G`, `\X`, counts above 1,000 | Several conditions |
| The flag `U`; Unicode blocks and binary properties; a category or script as an operand of `&&` | `\p{L}`, `\p{IsGreek}`, `[^\P{L}a]` |
| `[[:alpha:]]`, which Java reads as a set of five characters | `\p{Alpha}` |
| A letter outside ASCII under `(?i)` alone, which Java matches in one case only | `(?iu)` |
| A quantifier on `\R` | `\v` |
| Only for a text whose line breaks it depends on: a `$` before a part that can match a line break, and `^` or `$` under `(?m)` with breaks other than `\n` | `\A`, `\z`, `\R` |

Months and days are added on the local calendar, and the rest of a duration as elapsed time. Across a
daylight saving transition, `P1D` therefore keeps the hour and `PT24H` does not. A skipped local time
moves later by the length of the gap. A repeated one is its first occurrence, unless an offset selects
the second.

A query uses only the rules of its gateway, which reads a zone from `/usr/share/zoneinfo` at its first
use. Restart the gateways after updating the `tzdata` package; until then, two of them may answer
differently. A storage node with other rules gets the gateway's, at the cost of a repeated sub-request.
This needs [cluster version](../../docs/formats.md) 3: do not update `tzdata` during an upgrade from 0.2.0.

`<`, `<=`, `>` and `>=` compare durations by length, with days of 24 hours:
`duration.between(a.at, b.at) < duration('PT5M')`. A constant with months or years is refused with
`EVALUATION_ERROR`. A computed duration with months is compared if the order is the same for months
of 28 and of 31 days, and is refused otherwise. `duration.inSeconds` never gives months.

| Mistake | Example | Error |
| --- | --- | --- |
| Undeclared label or type | `(:Acount)` | `INVALID_QUERY` |
| A property that none of the written labels or types declares; without any, that nothing declares | `(c:Card) ... c.country` | `INVALID_QUERY` |
| A computed key that no label, or no type, declares; also a written key on a value of unknown type that derives from no parameter | `c[$key]` | `EVALUATION_ERROR` |
| A stored value compared with a type that it never has | `(:Card {id: 9})`, `p.amount > '1000'` | `INVALID_QUERY` |
| The same for a value derived from the graph or the epoch | `max(p.at) < '2027-01-06'`, `count(*) = '1'`, `labels(c) = 'Card'` | `INVALID_QUERY` |
| The same where a type depends on a parameter | `p.at > $since` or `p.amount + $fee > $min` with text | `EVALUATION_ERROR` |

This covers the comparison and string operators, `IN`, property maps in patterns, the simple `CASE`
and `nullIf`. Types are followed through `WITH`, `UNWIND`, aggregates, functions, lists, maps and
subqueries. A map or a list is checked member by member, in each row if it has over 64 nested types. A parameter that is
compared directly is checked even if no row matches.

A property can be compared only if the pattern that introduces its variable gives it one type. That pattern's labels are those that it writes,
that its edges allow, and that conjuncts of its `WHERE` test: `n:Card`, `'Card' IN labels(n)` or `type(r) = 'PAID'`. No later clause narrows
them. With `int` ids for `Account` and `string` ids for `Card`:

| Query | Result |
| --- | --- |
| `MATCH (n) WHERE n:Card AND n.id = $id`, `MATCH (:Account)-[:OWNS]->(n {id: $id})` | Accepted; `$id` must be a string |
| `MATCH (n {id: $id})`, `MATCH (n) WITH n WHERE n:Card AND n.id = $id` | `INVALID_QUERY` |

Name the label, write one `UNION` part for each label, or compare `toString(n.id)`. The same holds for any other stored value of several types,
such as `coalesce(a.id, c.id)`. A property with a computed name, `n[$key]`, is checked in each row. So is a list that joins stored values with parameters.
A property whose name comes from the graph, as in
`any(k IN keys(n) WHERE n[k] = $value)`, may be compared with the type of any property.

## Console

| Part | Use |
| --- | --- |
| Editor | Ctrl+Enter runs the query. Parameters are a JSON object. **Cancel** also ends the graph's requests, and a request fails if the gateway is silent for 5 s beyond its timeout. An error marks its column and leaves the last result displayed. A reload keeps the text. |
| History | The last 50 successful queries with their parameters. A click puts one into the editor, and removes the result of another request from view. Ctrl+Z restores the text. |
| Result line | Row count, the reply's `epoch`, and its age: `age_ms` plus the time since the query was sent. **Back** returns to the previous result and its graph, up to 9 times, and puts its query and parameters into the editor. Whenever the editor holds another text than the result's, a banner says so. |
| Warning | Appears if a pattern can never match, such as `(:Device)-[:USED]->(:Card)`, and lists the declared directions |
| Table | 200 rows at a time, and 2,000 characters of a value until **Show all**. Numbers are exact in results, parameters and ids, 64-bit integers included. An edge is shown with its endpoints, and edges and paths with arrows. `PROFILE` adds its counters and plan. |
| Schema | Properties, and the labels that each edge type connects. A click queries a sample and leaves the editor unchanged. |
| Cluster | `GET /v1/status`, every second: problems, streams, and each partition's lag with its last 60 samples |
| Kafka sources | Each source's state and lag. A halted one has its partition, offset and cause, and the command that skips the message. |

A replica's lag is the committed epoch minus its applied epoch. A partition's lag is the one that a
majority of its replicas is within. A partition that blocks closing is red.

| Mark | Meaning |
| --- | --- |
| New (green) | The repeated query added it, or it belongs to a new edge of a fully expanded node (up to 25 per node). Other nodes show the difference in their count: "25 of 50,002 (+2)". |
| Changed (amber) | A property or an edge count differs. The inspector shows the old value too. |
| Deleted (red) | It does not exist at this epoch. |
| No longer in the result (gray) | It exists, but the repeated query did not return it. |

Marks accumulate until **Clear marks**. That also removes the red and gray elements, except gray nodes
that are expanded or that an expansion connects. An element that is first shown after a move is compared with the
epoch that the graph moved from. If that has expired, it is compared from its first read, and the banner says so.

The files need no token and hold no data. If the gateway [requires tokens](../../docs/security.md#tokens), the
console asks for one; queries need the role `read` or `admin`. The token stays in the tab's session
storage until the tab is closed or you choose **Forget token**. The editor's text is also in session
storage. The history stays in the browser's local storage until **Clear history**. It holds no results,
and omits a query whose text or parameters contain the token or exceed 32,000 characters.

Values are always inserted as text. Right-to-left text is isolated from its neighbors. Invisible characters, bidirectional
controls and decomposed accents are shown as JSON escapes such as `\u200b`. A string is shown in quotes if it is empty, has a tab, a line break or leading, trailing
or repeated spaces, or looks like quoted or escaped text. The `Content-Security-Policy` forbids other origins, inline code,
framing and, through Trusted Types, any assignment of a string as markup.

## Admission of requests that wait for an epoch

A request with `events`, `min_epoch` or `min_positions` is judged by the delay projected from the requests that still wait for their epochs.
A burst of those may take a third of its timeout instead of an eighth; see [carried-checkouts.md](carried-checkouts.md).

## Minor differences from Neo4j

`[*]` may stand beside a quantified pattern, and a counted repetition in a regular expression continues after an empty match.
Of the TCK's scenarios, eight differ because `properties()` includes `id` or because of typing errors, and one because of an offset in 1818.
