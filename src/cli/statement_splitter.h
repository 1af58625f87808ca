// Splits Cypher text at the semicolons outside strings, quoted names and comments.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace epochgraph {

class StatementSplitter {
 public:
  // Returns the statements that `line` completes, without their semicolons and leading comments.
  std::vector<std::string> add_line(std::string_view line);
  // True inside a statement or a comment.
  bool is_continuing() const { return !statement_.empty() || !terminator_.empty(); }
  bool is_in_block_comment() const { return terminator_ == "*/"; }
  // Returns the unterminated statement, which may be empty, and resets the splitter.
  std::string take_remainder();

 private:
  std::string statement_;
  std::string terminator_;  // Of the open string, name or comment.
};

}  // namespace epochgraph
