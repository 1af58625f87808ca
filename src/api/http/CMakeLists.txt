add_module(http epochgraph_transport epochgraph_gateway epochgraph_kafka)

include(${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
embed_files(epochgraph_http api/http/console_files.h get_console_files
            ${PROJECT_SOURCE_DIR}/console)
