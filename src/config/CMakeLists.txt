find_package(tomlplusplus REQUIRED)

add_module(config epochgraph_http epochgraph_bolt epochgraph_gateway epochgraph_sequencer
           epochgraph_storage CLI11::CLI11 tomlplusplus::tomlplusplus)
