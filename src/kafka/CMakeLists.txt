pkg_check_modules(avro REQUIRED IMPORTED_TARGET GLOBAL avro-c)
pkg_check_modules(protobuf REQUIRED IMPORTED_TARGET protobuf)
add_module(kafka epochgraph_gateway librdkafka PkgConfig::protobuf PkgConfig::sodium
           PkgConfig::xxhash)
# The tests compare the Avro decoder with the format's own library.
target_link_libraries(kafka_test PRIVATE PkgConfig::avro)
if(EPOCHGRAPH_SANITIZERS STREQUAL "thread")
  # Only the sanitizer's runtime refers to thread_sanitizer_support.cc, so the linker would omit it.
  target_link_options(epochgraph_kafka INTERFACE LINKER:--undefined=kLibrdkafkaSuppression)
endif()
