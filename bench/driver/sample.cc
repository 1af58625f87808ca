#include "bench/driver/sample.h"

#include <simdjson.h>

#include <fstream>

namespace epochgraph::bench {

void append_samples(const std::filesystem::path& path, std::span<const Sample> samples) {
  std::ofstream file(path, std::ios::app);
  for (const Sample& sample : samples) {
    file << fmt::format(R"({{"template":{},"params":{},"position":{},"epoch_time":{},"rows":{},)"
                        R"("request_position":{}}})",
                        sample.query.template_index, sample.query.parameters, sample.position,
                        sample.epoch_time, sample.rows, sample.request_position)
         << '\n';
  }
  if (!file.flush()) throw_error(ErrorCode::kIoError, "cannot write {}", path.string());
}

std::vector<Sample> read_samples(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) throw_error(ErrorCode::kIoError, "cannot read {}", path.string());
  simdjson::dom::parser parser;
  std::vector<Sample> samples;
  try {
    for (std::string line; std::getline(file, line);) {
      const simdjson::dom::element root = parser.parse(line);
      samples.push_back({.query = {.template_index = std::uint64_t(root["template"]),
                                   .parameters = simdjson::minify(root["params"])},
                         .position = root["position"],
                         .epoch_time = root["epoch_time"],
                         .rows = simdjson::minify(root["rows"]),
                         .request_position = root["request_position"]});
    }
  } catch (const simdjson::simdjson_error& error) {
    throw_error(ErrorCode::kDataLoss, "{}:{}: {}", path.string(), samples.size() + 1, error.what());
  }
  return samples;
}

void append_writes(const std::filesystem::path& path, std::span<const RequestWrite> writes) {
  if (writes.empty()) return;
  std::ofstream file(path, std::ios::app);
  for (const RequestWrite& write : writes) {
    file << fmt::format("{} {} {} {} {}\n", write.request_id, write.request_time, write.position,
                        write.min_stream_position, write.max_stream_position);
  }
  if (!file.flush()) throw_error(ErrorCode::kIoError, "cannot write {}", path.string());
}

std::vector<RequestWrite> read_writes(const std::filesystem::path& path) {
  std::vector<RequestWrite> writes;
  if (!std::filesystem::exists(path)) return writes;
  std::ifstream file(path);
  for (RequestWrite write; file >> write.request_id >> write.request_time >> write.position >>
                           write.min_stream_position >> write.max_stream_position;) {
    writes.push_back(write);
  }
  if (!file.eof())
    throw_error(ErrorCode::kDataLoss, "{}:{} is malformed", path.string(), writes.size() + 1);
  return writes;
}

}  // namespace epochgraph::bench
