# The shared library does not export the hooks through which a match is interrupted.
find_library(re2_archive libre2.a REQUIRED)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET libutf8proc)
add_module(cypher epochgraph_model simdjson::simdjson ${re2_archive} PkgConfig::utf8proc PkgConfig::xxhash
           absl::flat_hash_map absl::flat_hash_set absl::time absl::strings)
