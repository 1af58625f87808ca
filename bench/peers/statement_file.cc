#include "bench/peers/statement_file.h"

#include <fmt/format.h>

#include <fstream>

namespace epochgraph::bench {

StatementFile::StatementFile(const std::vector<std::string>& paths) : paths_(paths) {
  for (const std::string& path : paths) read_statements(path);
}

void StatementFile::read_statements(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw_error(ErrorCode::kIoError, "cannot read statement file {}", path);
  constexpr std::string_view kMarker = " name: ";
  std::string name;
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with("--") && !line.starts_with("//")) {
      statements_[name] += line + ' ';
    } else if (line.substr(2).starts_with(kMarker)) {
      name = line.substr(2 + kMarker.size());
      statements_[name].clear();
    }
  }
}

const std::string& StatementFile::get_statement(const std::string& name) const {
  const auto position = statements_.find(name);
  if (position == statements_.end()) {
    throw_error(ErrorCode::kNotFound, "no statement is named '{}' in {}", name,
                fmt::to_string(fmt::join(paths_, ", ")));
  }
  return position->second;
}

TranslatedQueries::TranslatedQueries(const QuerySource& source, const StatementFile& statements)
    : source_(source), templates_(source.get_templates()) {
  for (QueryTemplate& entry : templates_) entry.text = statements.get_statement(entry.name);
}

}  // namespace epochgraph::bench
