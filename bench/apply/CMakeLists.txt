add_module(bench_apply epochgraph_bench_payments epochgraph_graph)
add_executable(apply-bench main.cc)
target_link_libraries(apply-bench PRIVATE epochgraph_bench_apply)
# The allocator of the server.
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(apply-bench PRIVATE PkgConfig::jemalloc)
