# The target librdkafka, built at configure time in a directory that all presets share.
set(librdkafka_script ${PROJECT_SOURCE_DIR}/scripts/install-librdkafka)
set(librdkafka_directory ${PROJECT_SOURCE_DIR}/build/librdkafka)
execute_process(COMMAND ${librdkafka_script} ${librdkafka_directory} COMMAND_ERROR_IS_FATAL ANY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${librdkafka_script}
                                       ${PROJECT_SOURCE_DIR}/scripts/librdkafka-transactions.h
                                       ${librdkafka_directory}/installed-script)

pkg_check_modules(kafka_codecs REQUIRED IMPORTED_TARGET liblz4 libzstd zlib)
add_library(librdkafka INTERFACE IMPORTED)
target_include_directories(librdkafka INTERFACE ${librdkafka_directory}/include)
if(EPOCHGRAPH_SANITIZERS STREQUAL "thread")
  # The suppression in thread_sanitizer_support.cc identifies the library by its file name.
  target_link_libraries(librdkafka INTERFACE ${librdkafka_directory}/librdkafka.so.1)
else()
  target_link_libraries(librdkafka INTERFACE ${librdkafka_directory}/librdkafka.a OpenSSL::SSL
                                             PkgConfig::kafka_codecs)
endif()
