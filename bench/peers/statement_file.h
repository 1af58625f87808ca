// A peer database's statements. A comment line "-- name: NAME" or "// name: NAME" starts each.
#pragma once

#include <map>
#include <string>

#include "bench/driver/workload.h"

namespace epochgraph::bench {

// Every method may throw ErrorException.
class StatementFile {
 public:
  // A statement replaces one with the same name in an earlier file.
  explicit StatementFile(const std::vector<std::string>& paths);
  // Without comments and line breaks.
  const std::string& get_statement(const std::string& name) const;

 private:
  void read_statements(const std::string& path);

  std::vector<std::string> paths_;
  std::map<std::string, std::string> statements_;
};

// The queries of `source`, with each template's text replaced by the statement of the same name.
class TranslatedQueries final : public QuerySource {
 public:
  // `source` outlives this object.
  TranslatedQueries(const QuerySource& source, const StatementFile& statements);

  const std::vector<QueryTemplate>& get_templates() const override { return templates_; }
  bool draw_query(Random& random, Query& query) const override {
    return source_.draw_query(random, query);
  }

 private:
  const QuerySource& source_;
  std::vector<QueryTemplate> templates_;
};

}  // namespace epochgraph::bench
