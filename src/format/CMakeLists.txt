add_module(format epochgraph_base)
