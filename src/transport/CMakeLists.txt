add_module(transport epochgraph_rpc)
