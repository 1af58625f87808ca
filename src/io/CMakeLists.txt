find_package(ZLIB REQUIRED)

add_module(io epochgraph_base ZLIB::ZLIB PkgConfig::zstd OpenSSL::SSL OpenSSL::Crypto)
