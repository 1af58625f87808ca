#include "graph/adjacency/edge_block.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cmath>

#include "graph/adjacency/edge_tree.h"

namespace epochgraph::graph_internal {
namespace {

constexpr std::size_t kValueColumn = kLeadingColumnCount;
constexpr std::size_t kHeaderBytes = 24;
constexpr std::size_t kDescriptorBytes = 8;
constexpr std::int64_t kWideLow = 0x7123'4567'89ab'cdef;

EdgeRow make_row(const EdgeKey& key, Cell insert_epoch = {}, Cell value = {}) {
  EdgeRow row;
  reset_row(key, kValueColumn + 1, row);
  row[kInsertEpochColumn] = insert_epoch;
  row[kValueColumn] = value;
  return row;
}

class EdgeBlockTest : public testing::Test {
 protected:
  EdgeBlock* create_block(const std::vector<EdgeRow>& rows) {
    RowBuffer buffer;
    buffer.reset_rows(kValueColumn + 1);
    for (const EdgeRow& row : rows) buffer.insert_row(buffer.get_row_count(), row);
    EdgeBlock* block = EdgeBlock::create_block(buffer, 0, rows.size(), arena_);
    expect_rows(*block, rows);
    return block;
  }

  static void expect_rows(const EdgeBlock& block, const std::vector<EdgeRow>& expected_rows) {
    ASSERT_EQ(block.get_row_count(), expected_rows.size());
    for (std::size_t index = 0; index < expected_rows.size(); ++index) {
      const EdgeRow& expected = expected_rows[index];
      EXPECT_EQ(block.get_key(index), get_row_key(expected, 0));
      EXPECT_EQ(block.find_lower_bound(get_row_key(expected, 0)), index);
      for (std::size_t column = 0; column < expected.size(); ++column) {
        const Cell cell = block.get_cell(index, column);
        EXPECT_EQ(cell.is_null, expected[column].is_null) << index << ", " << column;
        EXPECT_EQ(cell.value, expected[column].value) << index << ", " << column;
      }
    }
  }

  Arena arena_;
};

// Even storing unchanged bytes could undo another thread's write to the next object.
TEST_F(EdgeBlockTest, EncodingStoresNothingPastBlock) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "every allocation has its own padding";
#endif
  std::vector<EdgeRow> rows;
  rows.reserve(16);
  for (std::int64_t index = 0; index < 16; ++index)
    rows.push_back(make_row({index, 1, 0}, {}, Cell::make_value(index)));
  constexpr std::size_t kBlockBytes = 64;
  EdgeBlock* block = nullptr;
  do {
    block = create_block(rows);
    ASSERT_EQ(block->get_size(), kBlockBytes);
  } while ((reinterpret_cast<std::uintptr_t>(block) + kBlockBytes) % kPageBytes != 0);
  char* next_page = reinterpret_cast<char*>(block) + kBlockBytes;
  EdgeBlock::free_block(block, arena_);
  ASSERT_EQ(mprotect(next_page, kPageBytes, PROT_READ), 0);
  EXPECT_EQ(create_block(rows), block);
  ASSERT_EQ(mprotect(next_page, kPageBytes, PROT_READ | PROT_WRITE), 0);
}

TEST_F(EdgeBlockTest, OmitsDescriptorsOfWideNeighborsAndAbsentIds) {
  EXPECT_EQ(create_block({make_row({0, kWideLow, 0xffff'ffff})})->get_size(), kHeaderBytes + 12);
  EXPECT_EQ(create_block({make_row({0, -kWideLow, 0}), make_row({0, kWideLow, 0})})->get_size(),
            kHeaderBytes + 8 + 8);
  EXPECT_EQ(create_block({make_row({0, 1000, 0}), make_row({0, 1200, 0})})->get_size(),
            kHeaderBytes + kDescriptorBytes + 2);
}

TEST_F(EdgeBlockTest, FiltersConsecutiveRowsByAnyRange) {
  for (const std::int64_t step : {std::int64_t{0}, std::int64_t{3}, kWideLow / 10}) {
    std::vector<EdgeRow> rows;
    for (std::int64_t id = 0; id < 20; ++id)
      rows.push_back(make_row({id, 1, 0}, {}, Cell::make_value((id * 7 % 20 - 10) * step)));
    const EdgeBlock* block = create_block(rows);
    const std::array bounds{kMinCell, -10 * step - 1, -10 * step, step,
                            9 * step, 9 * step + 99,  kMaxCell};
    for (std::size_t first = 0; first < bounds.size(); ++first) {
      for (const std::int64_t max : std::span(bounds).subspan(first)) {
        const CellFilter filter{kValueColumn, {bounds[first], max}};
        RowSelection selection(2, rows.size());
        RowSelection expected = selection;
        expected.keep_rows(
            [&](std::size_t index) { return filter.accepts_cell(rows[index][kValueColumn]); });
        block->filter_rows(filter, selection);
        EXPECT_TRUE(std::ranges::equal(selection.get_indexes(), expected.get_indexes()))
            << step << ": " << bounds[first] << " to " << max;
      }
    }
  }
}

TEST_F(EdgeBlockTest, StoresEveryCombinationOfLeadingColumns) {
  for (unsigned flags = 0; flags < 32; ++flags) {
    SCOPED_TRACE(flags);
    const auto select_value = [&](unsigned bit, std::int64_t value) {
      return (flags >> bit & 1) != 0 ? Cell::make_value(value) : Cell{};
    };
    std::vector<EdgeRow> rows;
    for (std::int64_t index = -1; index <= 1; ++index) {
      const EdgeKey key{select_value(0, 100 * index).value,
                        index + select_value(1, kWideLow * index).value,
                        select_value(2, 7 - index).value};
      rows.push_back(make_row(key, select_value(3, 50 + index), select_value(4, kWideLow * index)));
    }
    EdgeBlock* block = create_block({rows[0], rows[2]});
    EncodedRow encoded;
    ASSERT_TRUE(block->try_encode_row(rows[1], encoded));
    block = EdgeBlock::insert_row(block, 1, encoded, arena_);
    expect_rows(*block, rows);

    std::string bytes;
    ByteWriter writer(bytes);
    block->write_block(rows.size(), writer);
    ByteReader reader(bytes);
    const EdgeBlock* copy = EdgeBlock::read_block(reader, arena_);
    ASSERT_EQ(copy == nullptr, block->has_insert_epochs());
    if (copy != nullptr) expect_rows(*copy, rows);
  }
}

TEST_F(EdgeBlockTest, LeavesRoomForLikelyValues) {
  const auto can_encode_after = [&](auto make_value, std::int64_t value) {
    std::vector<EdgeRow> rows;
    for (std::int64_t id = 0; id < 20; ++id)
      rows.push_back(make_row({id, kWideLow, 0}, {}, Cell::make_value(make_value(id))));
    EncodedRow encoded;
    return create_block(rows)->try_encode_row(
        make_row({1, kWideLow, 0}, {}, Cell::make_value(value)), encoded);
  };
  constexpr std::int64_t kRandomBase = std::int64_t{1} << 62;
  const auto make_random_bits = [](std::int64_t id) {
    return kRandomBase + (id + 6) * (kRandomBase / 32);
  };
  EXPECT_TRUE(can_encode_after(make_random_bits, kRandomBase));
  EXPECT_TRUE(can_encode_after([](std::int64_t) { return 0; }, 1));
}

TEST_F(EdgeBlockTest, FindsKeysAmongTimesAndTheirTies) {
  for (const std::int64_t untimed_count : {0, 7}) {
    RowBuffer buffer;
    buffer.reset_rows(kValueColumn + 1, kValueColumn);
    std::vector<EdgeKey> keys;
    for (std::int64_t index = 0; index < 100; ++index) {
      // The runs of equal times have from 1 to 19 rows, and two rows share each id.
      const auto time = static_cast<std::int64_t>(2 * std::floor(std::sqrt(index)));
      const EdgeRow row = make_row({kWideLow + index / 2 * 2, 2 * index, 0}, {},
                                   index < untimed_count ? Cell{} : Cell::make_value(time));
      buffer.insert_row(buffer.get_row_count(), row);
      keys.push_back(get_row_key(row, kValueColumn));
    }
    const EdgeBlock& block = *EdgeBlock::create_block(buffer, 0, keys.size(), arena_);
    for (std::size_t index = 0; index < keys.size(); ++index) {
      EXPECT_EQ(block.find_row(keys[index]), index);
      EXPECT_EQ(block.find_row(keys[index].get_successor()), std::nullopt);
      for (const auto field : {&EdgeKey::time, &EdgeKey::id, &EdgeKey::neighbor_low}) {
        for (const std::int64_t offset : {0, 1}) {
          EdgeKey key = keys[index];
          key.*field += offset;
          EXPECT_EQ(block.find_lower_bound(key),
                    std::ranges::lower_bound(keys, key) - keys.begin());
        }
      }
    }
  }
}

TEST_F(EdgeBlockTest, ReadOrUpdateOfACorruptedBlockAborts) {
  EdgeBlock* block =
      create_block({make_row({1, 2, 0}, {}, Cell::make_value(3)), make_row({4, 5, 0})});
  EdgeTree tree(block);
  UndoLog log;
  for (const std::size_t offset : {kHeaderBytes - 1, kHeaderBytes, block->get_size() - 1}) {
    reinterpret_cast<char*>(block)[offset] ^= 1;
    EXPECT_DEATH(find_block(tree, kMinEdgeKey), "an edge block is damaged");
    EXPECT_DEATH(EdgeTreeEditor(tree, kMinEdgeKey, arena_, log), "an edge block is damaged");
    reinterpret_cast<char*>(block)[offset] ^= 1;
    EXPECT_EQ(find_block(tree, kMinEdgeKey).block, block);
  }
}

TEST_F(EdgeBlockTest, RefusesRowThatNeedsOmittedColumn) {
  const EdgeBlock* block = create_block({make_row({0, kWideLow, 0})});
  const auto can_encode = [&](RowSpan row) {
    EncodedRow encoded;
    return block->try_encode_row(row, encoded);
  };
  EXPECT_TRUE(can_encode(make_row({0, 5, 0})));
  EXPECT_FALSE(can_encode(make_row({1, 5, 0})));
  EXPECT_FALSE(can_encode(make_row({0, 5, 1})));
  EXPECT_FALSE(can_encode(make_row({0, 5, 0}, Cell::make_value(0))));
  EXPECT_FALSE(can_encode(make_row({0, 5, 0}, {}, Cell::make_value(0))));
}

}  // namespace
}  // namespace epochgraph::graph_internal
