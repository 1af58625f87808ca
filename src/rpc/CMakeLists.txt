add_module(rpc epochgraph_resources PkgConfig::sodium)
