#include "tools/import/import_streams.h"

#include <gmock/gmock.h>

namespace epochgraph {
namespace {

// Clusters and backups keep these names.
TEST(ImportStreamsTest, RecognizesTheStreamsOfEveryRelease) {
  for (const char* name : {"import-0123456789abcdef-1", "import-0123456789abcdef-run1",
                           "import-0123456789abcdef-run7-AQIGCA", "import-0123456789abcdef-run7-v2",
                           "import-rows-file-v1-AQIGCAUGhYvFyYuOJAGN7aWsuvATAbq_6bf5lB0CBwgBCQ",
                           "import-rows-period-v1-AgYIAQUMDg"}) {
    EXPECT_TRUE(is_import_stream(name)) << name;
  }
  for (const char* name : {"import-feed", "import-rows", "import-0123456789abcdef-run1x"})
    EXPECT_FALSE(is_import_stream(name)) << name;
}

}  // namespace
}  // namespace epochgraph
