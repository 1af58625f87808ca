add_module(server epochgraph_config)
