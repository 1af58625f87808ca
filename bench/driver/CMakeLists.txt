add_module(bench_driver epochgraph_base epochgraph_bolt simdjson::simdjson OpenSSL::SSL librdkafka)
