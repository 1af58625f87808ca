pkg_check_modules(edit REQUIRED IMPORTED_TARGET libedit)

add_module(cli epochgraph_server epochgraph_tools PkgConfig::edit)

add_executable(epochgraph main.cc)
target_link_libraries(epochgraph PRIVATE epochgraph_cli)
if(EPOCHGRAPH_SANITIZERS)
  target_compile_definitions(epochgraph_cli PRIVATE EPOCHGRAPH_SANITIZED)
else()
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(epochgraph PRIVATE PkgConfig::jemalloc)
endif()

include(${PROJECT_SOURCE_DIR}/packaging/packaging.cmake)
