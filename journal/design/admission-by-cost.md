# Admission by cost

With one queue, the query with the shortest timeout was refused first, whoever had filled the queue.
So an analyst's burst refused checkout. The gateway now classes each query text by the majority of its
recent executions: cheap, unknown, costly (over 20,000 edges and nodes) or expensive. Each class has
its own queue and slots, a costly query takes 16 slots, an expensive one starts at low priority, and
a sixteenth of the pending limits is reserved for cheap ones. A majority, not a mean, because
checkout's own queries meet a hub now and then. Ordering one queue by deadline was rejected: it would
not free the slots that costly queries hold. Unit tests show the isolation; it was not measured under load.
