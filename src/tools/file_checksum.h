// XXH3-64 of a file's bytes. Exports and clusters keep it, so it must never change.
#pragma once

#include <fmt/format.h>
#include <xxhash.h>

#include <cstdint>
#include <memory>
#include <new>
#include <string>
#include <string_view>

namespace epochgraph {

inline std::string format_checksum(std::uint64_t checksum) {
  return fmt::format("{:016x}", checksum);
}

class FileChecksum {
 public:
  FileChecksum() {
    if (XXH3_64bits_reset(state_.get()) != XXH_OK) throw std::bad_alloc();
  }

  void add_bytes(std::string_view bytes) {
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
  void add_word(std::uint64_t word) { XXH3_64bits_update(state_.get(), &word, sizeof(word)); }
  std::uint64_t get_value() const { return XXH3_64bits_digest(state_.get()); }

 private:
  struct StateDeleter {
    void operator()(XXH3_state_t* state) const { XXH3_freeState(state); }
  };

  std::unique_ptr<XXH3_state_t, StateDeleter> state_{XXH3_createState()};
};

}  // namespace epochgraph
