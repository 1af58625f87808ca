find_package(ZLIB REQUIRED)

add_module(io epochgraph_base ZLIB::ZLIB OpenSSL::SSL OpenSSL::Crypto)
