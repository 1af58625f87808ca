add_module(kafka epochgraph_gateway librdkafka PkgConfig::sodium PkgConfig::xxhash)
if(EPOCHGRAPH_SANITIZERS STREQUAL "thread")
  # Only the sanitizer's runtime refers to thread_sanitizer_support.cc, so the linker would omit it.
  target_link_options(epochgraph_kafka INTERFACE LINKER:--undefined=kLibrdkafkaSuppression)
endif()
