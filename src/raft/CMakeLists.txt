add_module(raft epochgraph_rpc)
