pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)

add_module(tools epochgraph_config simdjson::simdjson PkgConfig::lz4 parquet_bridge)
