# Linked by tests only.
add_module(simulator epochgraph_transport)
