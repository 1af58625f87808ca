# Bounds on what clients can hold

## Unread responses

Reading paused at 4 MiB of unread output, but up to 1,024 pipelined requests were running by then, and
each could add a result of many megabytes.

| Option | Verdict |
| --- | --- |
| Run one request of a connection at a time | Pipelining is how scorers reach their rate. |
| Close the connection at a limit | Also hits a client that reads, but more slowly than results are produced. |
| **Replace large responses by `THROTTLED` above a limit** | Chosen: 64 MiB per connection, 256 MiB per gateway. Only reads have large responses, so no write's outcome is hidden. |

Four stalled clients could then keep every large response from being sent. So above half of the
gateway's limit, a connection that has read nothing for 2 s is closed.

## File descriptors

A fixed share per protocol was the first design. With `ulimit -n 1024` it would have cut HTTP to 256
connections while Bolt's share stayed unused. The kernel assigns the lowest free descriptor, so a
listener can instead refuse a client whose descriptor is in the top quarter, with no shared counter.
Connections to the peer port that have not authenticated get an eighth, and the oldest is dropped first.

## Addresses

The log and the `topology` file hold the address with which a node joined, and both overwrote the
configuration's. The transport now keeps a configured address. A node that was only paused while all
sequencers were replaced has an old configuration too, so it asks the gateways for their catalog.
