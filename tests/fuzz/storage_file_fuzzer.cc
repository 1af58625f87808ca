// Damaged logs, chunk files and checkpoints. A reader returns an error or what was written.
#include "graph/checkpoint/checkpoint.h"
#include "model/event_parser.h"
#include "model/slicer.h"
#include "simulator/simulated_disk.h"
#include "tests/fuzz/fuzz_support.h"
#include "wal/chunk_file.h"
#include "wal/write_ahead_log.h"

using namespace epochgraph;

namespace {

constexpr FileFormat kFormat{"FUZZFILE"};
constexpr WalOptions kWalOptions{.segment_bytes = 512};

std::string make_record(std::uint64_t index) { return std::string(index * 20, 'r'); }

SimulatedDisk::Image write_files() {
  SimulatedDisk disk;
  const auto log = get_or_throw(WriteAheadLog::open_directory(disk, "/data/log", kWalOptions));
  for (std::uint64_t index = 1; index <= 10; ++index) {
    get_or_throw(log->append_records(index, std::array{make_record(index)}));
  }
  get_or_throw(write_checked_file(disk, "/data/file", kFormat, make_record(3)));
  return disk.take_image();
}

std::vector<std::string> write_checkpoint() {
  const CatalogPtr& catalog = get_sample_cluster().get_catalog();
  const EventBatch batch = get_or_throw(
      parse_event_lines(read_text_file("tests/queries/bank.events.jsonl"), catalog->schema));
  Partition partition(PartitionId(0), catalog);
  partition.apply_epoch(Epoch(1), InProcessCluster::kStartTime, nullptr,
                        slice_records(std::array{std::string_view(batch.records)}, *catalog)[0]);
  std::vector<std::string> chunks;
  for (CheckpointWriter writer(partition, Epoch(1)); !writer.is_done();) {
    chunks.push_back(writer.write_chunk(100));
  }
  return chunks;
}

void read_damaged_files(std::size_t file_index, std::string_view edits) {
  static const SimulatedDisk::Image original = write_files();
  SimulatedDisk::Image image = original;
  std::string& contents = std::next(image.files.begin(), file_index % image.files.size())->second;
  contents = apply_edits(contents, edits);
  SimulatedDisk disk;
  disk.restore_image(image);

  const Result<std::string> record = read_checked_file(disk, "/data/file", kFormat);
  GRAPH_CHECK(!record || *record == make_record(3), "the file's contents changed");
  const auto log = WriteAheadLog::open_directory(disk, "/data/log", kWalOptions);
  if (!log) return;
  for (auto index = (*log)->get_first_index(); index < (*log)->get_next_index(); ++index) {
    GRAPH_CHECK((*log)->read_records(index, 0)->at(0) == make_record(index), "record {}", index);
  }
}

void load_damaged_checkpoint(std::size_t chunk_index, std::string_view edits) {
  static const std::vector<std::string> chunks = write_checkpoint();
  CheckpointLoader loader;
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    const bool is_damaged = index == chunk_index % chunks.size();
    if (!loader.load_chunk(apply_edits(chunks[index], is_damaged ? edits : ""))) return;
  }
  const auto partition = loader.finish_loading();
  GRAPH_CHECK(partition || edits.size() >= 4, "an undamaged checkpoint was refused");
}

}  // namespace

FUZZ_TARGET(input) {
  ByteReader reader(input);
  const std::uint8_t index = reader.read_byte();
  read_damaged_files(index, reader.get_remaining());
  load_damaged_checkpoint(index, reader.get_remaining());
}
