pkg_check_modules(avro REQUIRED IMPORTED_TARGET avro-c)
pkg_check_modules(protobuf REQUIRED IMPORTED_TARGET protobuf)
add_module(kafka epochgraph_gateway librdkafka PkgConfig::avro PkgConfig::protobuf PkgConfig::sodium
           PkgConfig::xxhash)
if(EPOCHGRAPH_SANITIZERS STREQUAL "thread")
  # Only the sanitizer's runtime refers to thread_sanitizer_support.cc, so the linker would omit it.
  target_link_options(epochgraph_kafka INTERFACE LINKER:--undefined=kLibrdkafkaSuppression)
endif()
