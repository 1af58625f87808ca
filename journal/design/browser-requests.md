# Requests from web pages to a local cluster

**Problem.** A local cluster has no tokens. A page of another origin could delete a node with a
`text/plain` POST, which needs no preflight, and a page could read through DNS rebinding.

| Option | Verdict |
| --- | --- |
| Require a JSON content type | Breaks `curl -d`, which the docs use, and does not stop rebinding |
| Check `Host` and `Origin` on every gateway | Needs a list of names behind each load balancer, and adds nothing where a bearer token is required |
| Check only requests that have `Sec-Fetch-Site` | Browsers omit it for plain HTTP under a foreign name, which is the rebinding case |
| **Check both headers where there are no tokens** | Chosen. It needs no setting. |

The cost: a proxy that forwards its own name as `Host` to a gateway without tokens must now send the
gateway's address, or the cluster must use tokens.
