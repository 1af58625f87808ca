add_module(model epochgraph_format simdjson::simdjson PkgConfig::sodium)
